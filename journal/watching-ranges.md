# Watching ten million addresses on one feed

A group had one address, and the simulated node one account for each address. Now a group has up to a million treasuries and millions of deposit addresses. Its signers must all read the same entries, so the group keeps one account and one feed.

## Who may widen the watch

A coin in the feed goes into a pool. If a stranger could add an address, the plan would hold a coin that nobody can sign for.

| option | why not |
|---|---|
| Signers send scripts | 320 MB for ten million, from each of seven. The node derives them instead, from the group's witness script and chain code. |
| Each signer states a count for each treasury, and the node takes the third highest | A restart would send a million counts, or the node would store seven million. |
| **Signers vouch for a beginning of the plan's list of ranges** | Chosen. The Bitcoin adapter needs that list anyway, so a signer has one way to talk to both. A hash names any beginning, so a restart costs one call. |

A range counts when n − m + 1 keys have open calls for it. Votes aren't stored: they end with their calls, and signers ask again. That left no table for strangers to fill.

At first a refusal by the node ended the feed. Then one vote past the node's limit would have stopped all payments for good. Now the feed goes on, and only `Settle` fails, so nothing is refused for funds meanwhile.

## Finding an address

The node keeps 32 bits of each script's hash. Even 64 would not do alone: with ten million targets, a collision takes 2^41 tries. So a match is derived again, which takes 39 µs. An input's script isn't, since the group's signatures cover it.

Nearly every spend has change, so homes are cached. Deriving each at its first use made a spend take 67 µs over 10,000 treasuries. Deriving 64 together made it 22.

## One transaction, several arrivals

The coin set and the archive assumed that an account gets all of a transaction's outputs at once. With many addresses they come separately, perhaps months apart. Such a coin is filed under its outpoint, which costs 70 bytes more than sharing a txid. The benchmark's faucet names places and not scripts, so its coins still share txids.

## Payments that came first, or elsewhere

| option | why not |
|---|---|
| Every node knows every group's addresses | A fleet has a billion. |
| Scan all unclaimed payments at each widening | They are never pruned, so each vote would cost more than the last. |
| Look up each new address | Two seeks for each of ten million, on every node. |
| **Leap between the sorted tags and the sorted keys, and follow a log for later payments** | Chosen. The work follows the shorter side. The node treats itself as one more neighbour, which also closed the race between a widening and a call that was under way. |

The cost: a node that watches addresses reads 34 bytes for each unlisted P2WSH payee of every other node.

## Measured

`go test ./internal/chain/node -run '^$' -bench ManyAddresses -benchtime 1x -treasuries 10000`, on four cores of a busy machine, twice:

| step | result |
|---|---|
| Watch 10 million addresses | 11.2 and 11.5 s, of which 29 CPU-seconds derive |
| Fund 30 million coins on them | 10.9 and 12.0 s |
| Live heap | 858 MiB |
| Restart | 1.2 and 1.8 s |

On one core (`-cpu 1`, once), watching took 31 s, funding 18 s and a restart 2.3 s. A one-input spend cost 28.1 µs from the deposit addresses of 10,000 treasuries, and 24.5 µs from the charter's address.

## A flood of deposits

Signers apply the feed in order, and the faucet fills it at millions of coins a second. The design accepted that a flood delays every treasury's confirmations. A real chain can't flood like that, since its blocks are bounded. So a group of several treasuries now gets 50,000 deposits a second, in turns of 250 for each caller. Opening coins are exempt. Waiting for each turn to confirm would have been simpler, but with a delay the writer runs 200 ms ahead, which leaves 1,250 a second (computed).

## The holder's note

I meant to have it signed like a range. But `quorate init` takes no keys, and it writes the note. So it stays open to anyone until the group watches an address. From then on only that charter can hold it.

## A deposit that the plan doesn't know

The ledger can show one to a signer that has yet to apply the vote, so the entry waits. If a read barrier doesn't explain it, the group has lost that vote to a backup. Halting would have barred the only remedy, which is to vote again. So the signer stops signing, says why, and goes on ordering.
