# Checkpoints are written in steps

**Problem.** With 10,000 treasuries at 2,000 a second, the p99 was two to four times that of one treasury. CPU profiles were flat, and said nothing of the tail.

Execution traces of all seven signers, merged by their clocks, showed it. Every two seconds each signer wrote a checkpoint on its loop, for 12 to 30 ms. Half of that was one write to a volume. The signers took turns, 20 ms apart, so that a quorum was always free. But a round waits a little for a straggler, and a payment needs five particular signers. So for 140 ms rounds took 20 to 47 ms in place of 9. That is 7% of the time.

| option | verdict |
|---|---|
| Write in another goroutine | On one core it still holds the processor for 10 ms at a time. Not built. |
| Write several small batches | The disk would hold half a checkpoint after a crash. Not built. |
| Make the write a job, like a sync | Repairs, backups and copies all read the disk directly, and each would have to know of it. Not built. |
| **The store writes behind, and any other call completes that first** | To all but one reader, the write has happened at once. |

That one reader is `checkpoint.Store`. It keeps the checkpoint's changes in memory until they are written, and reads other keys without waiting. The write takes an eighth of a core, or what is spare, in steps of about 0.2 ms.

Pebble gets its keys in steps too, so its files may have a part of a batch. Their stored end is then still before the batch, and a start applies it again.

**Gain.** One traced run each, at a load average of 25 to 40. The p99 of the time between a signer's blocks fell from 25 to 18 ms. The benchmark's own p99 did not show it: 150 ms before and 182 after. Other programs were using the disk, and one stall of that is enough to set the figure. See [cold accounts](cold-accounts.md#all-together) for all changes together.

## Short slices did nothing

While the collector runs, a sync takes 5 ms in place of 1, since its thread waits for the busy one's slice to end. Linux 6.12 lets a thread ask for slices of 0.1 ms. Beside a flood, that gave a p50 and p99 of 78 and 165 ms against 80 and 166. It is not kept.

**Tests.** `TestEveryLaterCallComesAfterAWriteInTheBackground`, `TestAPowerLossBetweenTheStepsOfAWriteLeavesAllOfItOrNone`, `TestAStoreReadsAndHashesAlikeWhileACommitIsHalfWritten`. The simulation's seeds from 78,000,000 on write behind too.

## Two bugs that a second reading found

**A snapshot could hold half a checkpoint.** `Snapshot` waited for the last write and then froze the index. The scrub and the backup call it in goroutines of their own, so the loop could begin the next write in between. A staged snapshot had 256 of a batch's 768 keys. It now takes the writers' lock. See `TestASnapshotHasAllOfAWriteInStepsOrNone`.

**The logs could grow without end.** A sync of the state waited for a moment with no write under way, and only that sync prunes the logs. If each write lasts until the next begins, there is no such moment. A sync now waits for one extra period at most. Holding back the next write was not built, since unwritten checkpoints would then gather in memory. See `TestTheStateIsSyncedThoughEachWriteLastsUntilTheNext`.
