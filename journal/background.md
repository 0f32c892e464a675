# Paying comes first

## The problem
Each kind of background work had a pace of its own, and none knew the load. Reclaiming rested 8 ms a step, a compaction and serving twice as long as they had worked, and the id file 5 ms. On a one-core machine that was already behind, reclaiming took 27% of the process and wrote 51 MB/s. With two signers dead, the other five also wrote all history.

Figures are from a 32-core AMD EPYC machine that other jobs kept busy, so trust the bytes more than the times.

## Why so much was moved
At 15,000 a second, 400 bytes of state are written for each request:

| bytes a request | written | still in use after 20 s |
|---|---|---|
| records | 119 | 118 |
| the pool's pages | 164 | 119 |
| payments in flight | 58 | 0 |
| the id index | 40 | 19 |
| events, hints, manifest | 25 | 16 |

So a new volume is two thirds in use. It then loses its coins and its runs of ids, slowly, and comes to rest between a third and a half. The rule was to empty a volume at half, so nearly every volume was copied, at the worst price: a byte for each byte freed.

`BenchmarkRequest` with 3 million coins and 9 million requests, the three side by side, once:

| a volume is emptied | moved, MiB | written a request, bytes | CPU a request, µs | disk for 2,011 MiB |
|---|---|---|---|---|
| under half in use, as before | 1,127 | 635 | 9.6 | 2,918 |
| under half, once its use has stopped falling | 904 | 617 | 9.5 | 2,899 |
| **under a third, once its use has stopped falling** | 201 | 529 | 8.7 | 3,708 |

In the last two, the emptiest volumes also go whenever the whole store is under half in use. That keeps the bound on the disk. The price is that a store now lives nearer to that bound: 1.8 times its live size here, against 1.45. Over many days it will move more than in this run, since old volumes end near a third.

**Wrong guess:** that the waste was coins which were moved just before they were spent, and that waiting would cure it. That is the second row, and it gained a fifth. The pool grows under this load, so most coins stay. Only the histogram of the volumes showed where they rest.

Not built:

- **Separate files for pages that last and pages that don't.** A batch is one record in one file, which is what makes it atomic, and what repair replays.
- **Punching holes.** Nothing would be moved, but a batch's checksum would no longer hold.
- **Storing only every few checkpoints.** It would save the rewritten last pages and some of the flights, a quarter of the bytes at most. Each write would stop the loop for longer, and with two dead every stop is the group's.
- **Dropping written pages from the kernel's cache**, so that it reuses them. The loop reads coins from those pages, and would then wait for the disk. History was the one large stream that nobody reads, and it is now not written.

## History for the dead
A member that has missed over a second's replay copies the state in any case, so history for it was written to be thrown away. A signer now counts the bytes of history since each member last spoke or attested, and stops writing for one that has missed 32 MiB. In the case `two-away` the five wrote 679 bytes a request against 815, and kept 1 MB of history against 112. The returner is refused history at once, so its copy begins 0.1 to 0.2 s after its start, where it took 0.3 to 0.5.

The count is in bytes and not in time, so a quiet group still replays. Any message of a recovering member resets it, so that the history after its copy is there.

## One budget
| how to tell what payments leave | verdict |
|---|---|
| Run a step only while no signing job waits | With vector signing that queue is mostly empty, even when the loop is full. |
| Threads of low priority | A one-core process runs one thread at a time. |
| How late a sleeper wakes | It shows the length of the running goroutine, and not the load. |
| **The process's CPU time, less the steps that were charged** | Chosen. It is one portable call, five times a second, and only while there is such work. |

Only the last was built. It can't see other processes, so on a host that starves the signer it allows a third of the time, which is what serving took before. The target of 70% is what a signer got of a saturated one-core machine, with the kernel and the tunnel taking the rest.

A floor by itself doesn't keep a disk from filling, since the need depends on the load. So reclaiming and compactions stop resting when they fall behind, and then slow the payments to what they can follow.

The budget's gain alone was not measured. With all of this page, on a one-core machine with two signers dead, 30 million coins and 9,000 a second, no part of reclaiming or compacting reached 0.3% in a profile taken after a minute. That run was too short for much to be reclaimed.
