# Watching several wallets

## The problem

A change of wallet keys gives every address a twin. Both ledgers must then watch both, and three things must hold:

- Every signer derives the same feed, even one that rebuilds its Bitcoin index years later, and whatever votes were cancelled.
- No payment is missed to an address that any client could have derived. That includes a client which has not heard of the change.
- Confirmations pause for 3 s at most. Deriving a million addresses takes 15 s with the library's code.

## What the plan tells the ledger

| option | verdict |
|---|---|
| A range for each treasury and wallet | The first design. The era's last epoch would visit 10,000 treasuries, and every later policy would need a range for each old wallet. |
| One range at the vote, and another if it is cancelled | The ledger is ready early. But a deposit could be credited in a wallet that never begins, and the feed would need a way to take it back. |
| **One range when the era ends, which doubles all that is watched** | Chosen. A cancelled vote is in no feed. Later ranges cover all wallets, so a stale client's address at a new index is watched too. |

Payments from before the range needed nothing new. Both ledgers already keep unclaimed outputs, and deposit them when a range arrives.

## Not stopping the blocks on Bitcoin

| option | verdict |
|---|---|
| Derive when the range arrives | No new code. A block waited 15.4 s behind a million addresses. |
| Derive a fixed share with each block | Deterministic, but deposits would be credited many blocks late, and requests refused for funds that were there. |
| **Derive ahead, outside the feed** | Chosen. A block waited 82 ms at worst meanwhile, and 4 ms at the range. |

Those are one run of `BenchmarkNewWallet`, with 10,000 treasuries, on busy cores.

Each signer drafts at its own pace, so nothing in the feed may depend on how a draft was cut into steps. An ordinary range ends an entry with each step, which ruled that code out.
A draft only notes the unclaimed outputs that it meets, and one step deposits those in the order of their keys. A signer with no draft makes one first, by the same code.

A cancelled draft leaves its scripts in the index. They carry the wallet's number, which the next wallet takes too, so they would have passed for its addresses. Deleting them means deriving them
again. Each now carries the number of the step that began its draft. A short hash of the keys would not do, since a member chooses its key in both votes.

The search of the mempool had rested on one key that is in every script, and remembered for ever which transactions lacked it. It now has a key for each wallet, and forgets those verdicts when it gains one.

## Not crediting change twice on the simulated ledger

Its feeds go on while it derives, so it needs no draft. But change to a home that it doesn't know yet would leave as a payment and return as a deposit, though the plan has counted it.

The first mend had each submission name its wallets, and wait. That fails against a dishonest collector, who submits without waiting. So the signatures must not exist yet: a signer gets no feed, and
therefore signs nothing, until the node has the homes. Homes are derived first, and that wait was 27 to 34 ms with 10,000 treasuries. Their million addresses took another 4 s.

Signers vouch for a wallet only once their committee has it. An era can end and never be certified, and a salvage would then have met a wallet that no chain of eras shows.

## What is change

The design said: an output to any of the treasury's homes. But cards are public, so a request can pay the next wallet's home, and confirm after that has begun. The plan counted it as gone, the
ledger would call it change, and no pool would have the coin. A template's own change comes last, so the last output tells which wallet the plan knew, and only homes up to that are change. This also
makes the rule the same for a command's index, which watches all wallets from the first block.

On Bitcoin every payment has change. On the simulated ledger one may have none, and the ledger then can't tell such a payment from a merge. A lock time could have named the plan's wallet, but old plans used that field for tags.
So the plan sees to it that none is in flight: the era waits for any, and its last epoch plans none. A requester could hold a change up by sending one after another, and a pause ends that.

## Commands

A command's index has taken the spends of a wallet that it lacked for strangers', and nothing shows which those were. So it is derived again whenever its wallets differ from the command's.

A salvage with an old chain of eras would miss payments, and the successor would make them again. It takes the later of the folder's chain and the file, and the checks bring theirs. The simulated
ledger says how many wallets it watches. On Bitcoin, a tagged payment whose change is at no known home gives it away, unless no payment has spent an older coin since.

A successor must know a sweep from a later wallet for its predecessor's, or the back end would credit it as new money. A new field would have needed new formats of the charter and the handover. The wallets'
addresses went into `earlier` instead, which already lists the addresses whose sweeps bring nothing new. So each check also signs for which wallets there were.

A move could have collected signatures for each wallet apart. It keeps its format and its five signers, and `--wallets` splits it if no five hold all the keys.

## Left for closing wallets

The simulated node still takes five keys of the charter's wallet as vouchers for anything, since they could halt the group by spending. Once a closed wallet's spends are ignored, that
must become five keys of the latest wallet that the node has. Closing itself can be one more kind of range.

Seven bugs were planted, as `experiments/planted/wallet-{stale-draft,early-lost,draft-not-widened,future-change,mempool-kept,feed-early,salvage-stale}`. A directed test of its package catches each.
The first three fall to the test in which signers prepare random wallets at random moments, and must derive one feed.
