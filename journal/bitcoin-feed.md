# One feed from seven Bitcoin nodes

Ticks have since been replaced by [an agreed height](bitcoin-horizon.md).

## The problem
The plan applies a ledger entry once three signers report the same bytes at the same position, and a signer whose own entry differs halts. On the simulated ledger one node writes the feed, and notes where each range of addresses began. On Bitcoin every signer derives the feed, from its own node. The chain is common to all, but the watched addresses grow by votes, which each signer applies at its own moment. If one scans block 900 before it hears of address 5,000 and another after, their entries differ for ever. A wiped signer must also arrive at the same entries, years later.

## Options
These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| A gap limit, so that the chain alone decides | Requesters assign indexes freely, and a stranger's payments would move the window. |
| Announce each range in a transaction | It needs coins and fees, and an empty group has none. |
| The vote names a future height | No height is safely ahead: a vote can take days, and signers have scanned on meanwhile. |
| The range counts from the position applied when it was ordered | Signers have already derived and attested later entries. |
| Scan block h+1 under the ranges that the plan had when it applied block h | This is sound, and was the first design. But a range ordered between two blocks must wait for the next one, since some signer may have scanned that already. A payment made long ago would then show up to an hour after the vote. |
| The same, with an empty entry, a *tick*, before each round | Chosen. |

A tick says that something follows, and not what. So it is the same entry whether a signer made it for a new block or for a new range. Once the plan has applied it, the ranges stamped with an earlier position are fixed for everyone. If any are new, the round deposits their earlier payments. Otherwise it is the next block. The plan needs only to keep each range with its position, and to accept empty entries, which it did already.

The price is two entries and one trip through the order for each block, even an empty one. A signer that is catching up pays no trips, since the plan is ahead of it. A new group whose starting block is old pays one for every block, which is why the manual asks for a recent one: 300 blocks that were mined at once took 10 s to apply.

## Payments from before an address was watched
Scanning the chain again at each vote would hold up confirmations for longer each year. So the index keeps every unspent P2WSH output, whoever it pays, keyed by script. Widening looks each new script up there. An output is either unclaimed or a coin, and the move is one atomic write with its entry.

The same table can't say whose coins a predecessor's sweep spent, since they are older than the start. That label alone goes by the witness.

## Smaller decisions
- **Nothing above the depth is stored.** So there is no undo log. Each block is fetched twice: when it is new, to find the group's spends, and when it is buried.
- **A block's last entry has the block's own hash.** An operator can then look up both hashes of a halt.
- **When node and index differ, the signer's own history decides.** If it includes the replaced block, the signer halts. If not, the index followed a wrong node earlier, and is derived again. Always halting would have left a signer halted after its node was mended.
- **The adapter sends vanished transactions again itself.** Signing afresh works only if every node lost them: signers whose nodes still hold one have finished with it.
- **btcd's `btcjson` and `wire`, but not `rpcclient`.** Its source shows that calls take no context, go one at a time, retry ten times, and use a replaced cookie for up to 30 s.
- **Commands derive their own index, without ticks to wait for.** An audit that took positions from signers would not be independent. Its positions may differ from the group's, and it compares none.
- **A node that is unfit doesn't stop the signer from starting.** The signer still votes and stores requests, which promise 3 needs, and it recovers when the cookie is mended.

## Evidence
`TestAllSignersDeriveOneFeedWithEachPaymentOnce` has three indexes hear of blocks and of the plan at random moments, with wipes and restarts. Without the wait for the tick, all eight of its seeds fail.

The scan of a full block against 10 million addresses, on one core of a busy machine, in ms as the mean (worst) of ten, from one run each:

| looking up a script | ordinary | all outputs | all deposits |
|---|---|---|---|
| Pebble's `Get` | 587 (1,399) | 774 (1,646) | 744 (864) |
| One iterator, with `UseL6Filters` | 354 (887) | 321 (633) | 646 (805) |

I had assumed that a Bloom filter answers for strangers' scripts. `Get` skips those of the lowest level, where nearly all addresses lie. Blocks of only inputs, which the change doesn't touch, went from 403 to 277, so about a third of the gain may be noise. A table in memory would be faster, but needs hundreds of megabytes and a load at each start.

The first benchmark of payments showed a p99 of 2.4 s. That was its own fault: it mined in the loop that watched the mempools. Then it showed 811 ms, in spikes at each block. I blamed the mining node, but with no signer on that it was still 583 to 858. With no blocks it is 185 to 225, and the adapter takes about a sixth of a signer's CPU. What is left is probably three btcd nodes checking each block on the signers' four cores. I did not prove that.

The seeded simulation has evictions, reorganisations and lagging nodes from seed 700,000,000,000 on. It models the feed, and does not run the adapter. Five of its first 200 seeds failed, all through my own set-up: I had marked the ledger as one that may lag also in the scenario that restores it from a backup, where signers must halt. The mark is now set only in storms, and all 200 pass.
