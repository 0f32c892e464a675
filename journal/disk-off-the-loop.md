# The disk leaves the loop

## The problem

With five signers up and one fsync of 50 ms, release 0.4.0 paid 600 of 2,000 a second on idle cores, and its health
showed nothing. The loop synced in place: twice for a block, and twice more for a checkpoint's proof or a notice. It
handed out signing only in between. The speed of signing was timed on the loop too, so the wait for the disk passed
for slow signing, and the workers' stock shrank to its floor.

## The design

Whatever must be durable takes a ticket. The logs, the superblock and the state each run one sync at a time, as a
job, and all tickets taken meanwhile share the next. `group/durable.go` has the invariant.

| choice | the other way | why not |
|---|---|---|
| A block stays out of its author's own order until it is durable. | Accept it, and hold all messages and answers behind the sync. | Shares would wait for the disk, and each new way out of the process would need the gate. |
| No block is signed during a sync of the logs. | Sign it, and queue it. | It would leave no sooner. The running sync could also put its round in the mark without the block. |
| Each write of the superblock takes the staged facts along. | Each job writes its own. | A late job could undo what a copy or a repair had stored. |
| A status leaves with the old statement, and again with the new. | Hold the status. | A signer whose disk or backup hangs must still answer. |
| A hung disk is the phase `unresponsive`, and a slow one a warning. | A stall for both. | Payments go on with a slow disk. |

A start, a copy, a repair and a change of standing still sync in place. So the loop can still meet a hung disk, and it
also waits once 8 MiB of a log are unwritten, which bounds memory.

Workers now say when they finished. The time for which they then stood idle is no part of the speed of signing,
and is added to their stock.

## Figures

Seven signers, the ledger and the load shared four cores of a very busy virtual machine, whose load average was 35
to 75. Data was on tmpfs, and a seccomp filter delayed each fsync. Stretches lasted only 10 to 12 s, so read these as
rough. Every audit passed. `scripts/cases/slow_disks.py` stages the same delays with strace.

At 2,000 a second, all seven up, in ms:

| | p50, quick | p99, quick | p50 with 5 ms at all | more |
|---|---|---|---|---|
| 0.4.0 | 36, 58 | 95, 144 | 115, 141 | 79, 83 |
| now | 40, 57, 57 | 86, 125, 104 | 107, 128, 115 | 67, 71, 58 |
| yielding to the sync before other jobs start | 38, 68 | 72, 144 | 109, 130 | 71, 62 |
| the mark not synced (unsafe) | 43 | 83 | 77 | 34 |

**The aim of at most 45 ms more is missed.** Yielding gained nothing, and was dropped.

Paid a second with five up, of 18,000 offered:

| one run each | quick | 20 ms at all | 50 ms at one |
|---|---|---|---|
| 0.4.0 | 10,348 | 3,391 (33%) | 548 (5%) |
| now | 10,659 | 10,146 (95%) | 11,084 (104%) |

The load average was 237 when the run of 0.4.0 began. Each signer had about half a core. With a
whole core each, the limit of 20,000 unsubmitted requests may cap the rate at such long rounds. That was not measured.

At 2,000 a second with 50 ms at one, the group now pays 2,026, with a median wait of 659 ms. The gains of the three
kinds of job, and of the stock, were not measured apart.

## Why a sync is still two fsyncs in a row

A payment waits for about five and a half rounds, so the second fsync is most of what is left. It can't simply run
beside the first.

Today the mark has a bad record count as damage, even if both copies of that record are bad. Suppose that the mark and
the copies were written at once. A power loss may keep any subset of those sectors, so it may leave the mark alone.
Damage to both copies after a finished sync leaves the same bytes. In the first case no peer has the block, and waiting
for it could stop a group after a mere power loss. In the second it has left, and going on forgets it. No rule serves both.

| idea | why not |
|---|---|
| Write the mark a round ahead. | The same doubt, for a torn write over the end stamp. |
| Let the mark ride on the next sync. | Damage to both copies of the last sync would pass for a torn write. |
| Put small syncs in the mark's own sector. | It needs 4 KiB writes to be atomic, which many disks don't promise. Not built. |

The other way is fewer rounds for each payment. Sending a block after its first fsync would be a third, but the commit
rule would then have to wait for the second. Neither is built.

With a core for each signer and ext4, in runs of 8 s, the p50 was 40 and 46 ms, and 99 and 94 with 5 ms added.
A sync then took 14 to 15 ms, the order 45 to 51 and signing 6 to 8. So the rounds are nearly all disk.

## Tests

In the seeds from 600,000,000,000 on, syncs take time, and the power fails both before the disk has done its part and
before the signer hears so. Each statement that leaves is checked by starting a signer on the synced part of its disk.

| planted bug | caught by seed 600,000,000,0.. | as |
|---|---|---|
| `sync-block-early` | 20 | two blocks in one round |
| `sync-statement-early` | 00 | an attested epoch that is not durable |
| `sync-notice-early` | 05 | a notice whose point is not durable |
| `sync-checkpoint-early` | 00 | a checkpoint written before its proof |
| `sync-covers-late-tickets` | 05 | a notice whose point is not durable |

Without them, 60 such seeds passed, and 20 more with backups. The 60 ran before the last change to statuses, below.

I expected a late statement to ride on the next status. But an idle signer may send none for 15 s, and a scripted
test needed it in questions too, so the status is repeated. That changes what every seed plays. Seed 3045 now meets the known tie between wrong
clocks.

## A second reading

- **Health blamed a damaged log for a slow disk.** It took any own block that was signed and not in the order for one
  that had lost a parent. Every block is now like that while it waits. Seeds with syncs of up to 2 s showed it, in the
  reports of stalled signers. The diagnosis now leaves out a block that is held.
- **Seed 3045 was at first an expected failure.** That ended its run before the audit, and the script for planted bugs
  skips any test with such a mark. Now the signers that were down return, as the manual advises, provided that the tie
  explains every open request. That ends the tie, and the run passes all later checks.
- **Upgrades and successions only ever had syncs that took no time,** so they never met the new gaps. The upper half
  of each range of seeds now has slow disks.
