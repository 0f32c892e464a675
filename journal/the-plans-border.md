# A border around the plan

**Problem.** The plan runs on the signer's one loop, and that caps the rate on several cores. It couldn't be moved. `replica` called 67 of its methods in 151 places, and the API called 33. Even a read changes the cache of accounts, so any of those calls would race with an epoch on another goroutine.

**Aim.** Mend the structure, and change no behaviour. No work has left the loop yet.

## What was built

| the caller needs | it now uses | why |
|---|---|---|
| A small figure, in every turn | `Status`, made once for each epoch | Waiting for a job would put a delay into every decision. |
| A template, several times for each request | A copy of the table of flights, which each result updates | A job for each would cost more than the look-up. |
| Records, events or one treasury | A read job with a `View` | These are on the disk, or too many to copy. |

A read has two halves. Its job sees only the view. The step after it runs on the loop, and may use the replica's parts. **That step sees the status of the very state that the job saw.** A runner with its own goroutine can keep this promise, if the loop takes results and reads in the order in which they were made. Everything else rests on it: an answer is held for the epoch that it was read from, and a waiter joins at the cursor of its records.

## Options

None of the rejected ones was built, so their costs are estimates.

| question | rejected | chosen |
|---|---|---|
| How does a view end? | A wrapper that checks a flag needs 30 forwarding methods. One view for all jobs saves an allocation, but a stale pointer would work again in the next job. | A new struct for each job embeds an interface, which is cleared at the end. |
| How do templates come out? | A snapshot of the table for each epoch copies a word for each of 3,000 pages, with 200,000 in flight. A map by txid repeats an index that was tuned already. | The plan and the copy share one type, its index, and the templates' memory. The news of an epoch is a few spans and pointers. |
| Which seeds run reads late? | All of them. Every seed on record would then play another story, and the proof below would be lost. | The million from 79,000,000 on, in each range |
| How does a stream get a late page? | From the cache of four pages. With five streams, a page could be pushed out before its reader came back, again and again. | The stream holds on to the page that it awaits. |

A waiter that joins while a page of events is being read seemed to need a wider filter, and so a second read. That guess was wrong. The page ends at the cursor of the moment when it was asked for, and the newcomer's records are no older.

## How we know that nothing changed

A seed of the simulation gives a digest of every message and its time. Each step was compared with the commit before it. The digests were equal in 32 seeds for the status, 68 for the read jobs and 100 for the flights. The latter two included many treasuries. The step that added the view changed only types, and had the packages' tests.

## Late reads

398 seeds in 13 ranges ran reads late, and all passed. In the first 16, a read saw a later epoch than its caller had 31,097 times. Two bugs were then planted, and run on 24 seeds.

| planted bug | result |
|---|---|
| The job runs at once, and only its second half is late. | Four seeds had failed when the run stopped. In three a status went back, and in one a client was left waiting. |
| Dropping the state doesn't end the reads that wait. | **Missed.** It now has a test of its own in `replica`. |

The first check of the border had a hole too. It listed calls of `Direct`'s methods, so passing a `Direct` on as some other interface would have hidden them. It now refuses that.

## Cost

The machine's load average was 70 to 240, and it has no counters of instructions. So seven replicas ran in one goroutine, with a stand-in ledger, no ECDSA and no checks of signatures. Both versions sent the same bytes. Cachegrind counted one second, with the collector off. Allocations are of two seconds. The new version was 0.6.0 with only these changes.

| treasuries | requests a second | instructions, millions | allocations, thousands | MB allocated |
|---|---|---|---|---|
| 1 | 2,000 | 3,271 → 3,273 | 1,776 → 1,888 | 318 → 327 |
| 10,000 | 2,000 | 4,954 → 4,940 | 2,220 → 2,336 | 797 → 806 |
| 1 | 20,000 | not counted | 1,777 → 1,826 | 1,036 → 1,041 |
| 10,000 | 10,000 | not counted | 2,729 → 2,810 | 1,159 → 1,165 |

So the work is the same, and there are 3 to 6% more allocations. Those weren't profiled. They are probably the jobs' closures and each epoch's status.

`quorate bench` could resolve nothing so small. Every audit passed.

| runs | one treasury: 0.6.0; new | 10,000: 0.6.0; new |
|---|---|---|
| p99 in ms at 2,000 a second, the old one always first | 72, 109, 68; 102, 120, 208 | 288, 774, 883; 531, 1,050, 986 |
| the same, both at once: median of six | 541; 630 | 1,485; 1,882 |
| the same, in turn with the order swapped: median of six | 325; 259 | 2,451; 1,722 |
| thousands confirmed a second, under overload | 10.0, 9.0, 8.5; 9.4, 8.5, 9.3 | 5.0, 8.8, 7.7; 4.8, 9.5, 6.4 |

The first row looked like a loss, but the machine's load rose throughout it. The new version had the higher p99 in 18 of all 30 pairs. Repeat this on a quiet machine before the work on speed takes its baseline.

## What was left

All of this has since been done: see [the plan leaves the loop](plan-off-the-loop.md).

13 calls of 10 methods still go round the border. `test/layout` lists each, with what could replace it. Most need the result to carry the figures of the treasuries that an epoch woke, or its new deadlines.

Before the runner gets a goroutine:

- That list must be empty.
- Applying, trying and flushing must be able to end late too. Only reads can now.
- `access.Keys` is updated inside the job that applies an epoch. It is safe to read meanwhile, but would run ahead of the status.
- Each batch passes through a read job before it is admitted, which would then add a trip between goroutines.

## The whole release, on a quiet machine

0.6.0 and the later code ran in turn on 32 idle AMD EPYC cores, with one core a signer, 10,000 skewed treasuries and 3 million coins. The later code has all the fixes of plan 7 too, so these figures don't isolate the border. Every audit passed.

| case | 0.6.0 | 4648925b |
|---|---|---|
| p99 at 2,000/s, one treasury, ms | 51.1, 30.7, 32.7 | 34.3, 31.1, 35.9 |
| p99 at 2,000/s, ms | 45.5, 44.3, 46.3 | 45.9, 47.5, 50.3 |
| confirmed a second, of 17,000 offered | 14,985, 15,913, 15,492 | 14,408, 14,487, 15,346 |

| case | 0.6.0 | a722d29f |
|---|---|---|
| p99 at 2,000/s, ms | 51.9, 50.3, 62.3, 45.5 | 49.5, 65.5, 61.5, 54.3 |
| the same with backups | 83.9, 71.1, 70.3, 77.5 | 83.9, 79.1, 66.3, 77.5 |
| confirmed a second, of 19,000 offered | 13,947, 13,995, 15,007, 15,521 | 14,296, 14,708, 14,180, 13,785 |

The ranges overlap in every row. But each median of the later code is the worse one, by 2 to 7% in the rate and by up to 13% in the p99. So a small cost is likely, and it was not profiled.
