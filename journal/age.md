# A hundred days old

**Problem.** A group at 2,000 a second takes 173 million ids a day, and every figure was from its first minutes. Past 200 million ids the filters no longer fitted, and a new id cost 7 to 12 reads. The manifest grew by 55,000 entries a day, all in memory. The aim for day 100, with 17 billion ids: about one read, 1 GiB, a restart in 5 s, and day one's rate and p99 within 20%.

[Performance](figures-at-0.7.0.md#age) has the results. The benchmarks here ran on one core of a busy 32-core AMD EPYC virtual machine.

## The roofline

1 GiB is half a bit for each of 17 billion ids, so a new id must cost a read. It costs only one if all that is known about a hash lies in one place. New ids wait in memory until they are put there, and putting them there rewrites every place. So each id costs *the structure's size, divided by the ids that memory holds*. The only lever is the size.

| one place holds | size on day 100 | written for each id | |
|---|---|---|---|
| The hashes, in one run that a sweep rewrites | 207 GB | 1,500 B, or half that if memory is freed as the sweep passes | Computed, not built. It is replicated, so it takes a new plan and a migration, and all seven hash it at the same moments. A copy would find much of it changed. |
| The hashes, in buckets that are written in place | 207 GB | 4 KB, at random | Computed, not built |
| One Bloom filter of all old ids | 21 to 43 GB | 160 to 320 B | Not built. To grow, it must read every hash again. A hit doesn't say which run has the id, so a retry or a false alarm costs 20 reads. |
| **The runs' own filters, interleaved** | 36 GB | 270 B | Chosen |

Two things decided it. Nothing replicated changes, so it works under every version of the plan, beside 0.2.0, and for the ledger. And a read of the store is not one read: on day 100 Pebble's index has 350 million keys in about 15 GB, so finding a page costs reads of its own. A plain file with computed offsets has no index.

## The design

A row of the file has the 32-byte line that a hash probes in each old run. The bytes are the replicated filters' own, so the file can't answer otherwise, and each row has a checksum. A row is 644 bytes at 10 billion ids.

**When to write it** took three tries, on paper.

1. *When a run no longer fits the budget.* Then every id costs a read of the store while the file is written, at all seven signers at once.
2. *Keep the merged sources' filters until the file has them.* They are gone from the state, so a restart loses them.
3. *At multiples of a period.* The layout follows from the count, so it is known when the next run that doesn't fit will be finished: at least a third of a period after its last id. The file is written in that time, from the smaller runs that are about to be merged. It stays true afterwards, since it speaks of ranges of numbers.

That leaves 33 million ids for a rewrite: 4.6 hours at 2,000 a second, and 22 minutes at 25,000. Writing 21.6 GB took 41 s of CPU, and 7 GB took 25 s on a busier machine. So day 100 takes 70 to 130 s, or 0.5 to 1 µs an id. A core that is full for all those 22 minutes gives background work only 53 s, and the rest is then done at once, with more reads meanwhile.

## Each change by itself

`BenchmarkNewID`, with 10.3 billion ids, a real file of 21.6 GB outside the kernel's cache, and 100 ids at a time:

| for a new id | reads of the store | of the file | µs | µs of CPU |
|---|---|---|---|---|
| The budget goes to the smallest runs first; no file | 11.0 | 0 | not timed | |
| The file, read in turn | 0.02 | 1 | 166, 205, 196 | 69, 68, 77 |
| **The file, with `readahead` for all first** | 0.02 | 1 | 17.7, 17.4, 18.2 | 11.3, 11.1, 11.8 |

Reads now start when a block arrives, so the wait beyond the CPU falls in its ordering. That was not measured apart. An epoch is planned on trial and then again, so the file remembers the last 8,192 new ids.

**The peak was missed.** With 40,000 a second offered, an old group confirmed 3,500 to 5,600, where a new one confirms 34,000. The seven signers shared a disk, which gave about 80,000 reads a second, so 11,000 was the most. The case also empties the cache five times a second, and under a backlog that drops rows between their block's arrival and its epoch: there were 1.8 reads for each id. At first those rows were then read in turn, so admission now starts them again, 32 at a time. The 3,500 is from before that and the 5,600 from after, on a busier machine.

**Direct reads lost at first, narrowly.** They came [later](#a-disk-for-each-signer). `experiments/reads` on the same file:

| µs of CPU for a read | 15 at a time | 400 at a time |
|---|---|---|
| **Through the kernel's cache** | 14.2, 15.4, 12.1 | 8.3, 9.0, 12.9 |
| `O_DIRECT`, with `io_submit` | 8.9, 8.9, 11.3 | 5.2, 5.1, 5.6 |

They would save about 4 µs of a request's 45. But they take raw system calls and a second path for other file systems. And a file that fits the cache, as it does for the first days or for a small group, would lose it. This is where to look if an old group must run at its limit.

**A merge's end.** All seven read the new run's filter back at the same moment: 134 MB, every 67 million ids. A start reads about as much, and its first second had a p99 of 339 ms. A merge now keeps what it writes, and frees its sources' share.

## On one machine

`scripts/cases/old.py --seconds 13`, with 500 million ids, before direct reads. The script keeps the file of filters out of the kernel's cache. All other files stay in it, which favours 0.2.0. That release ran with `experiments/variants/old-groups-0.2.0.patch`.

Quiet machine, three runs in turn. Its host took much CPU away during the first two of the new code, and the last two of 0.2.0.

| 2,000/s | new group | old group | old group on 0.2.0 |
|---|---|---|---|
| p50, ms | 23, 45, 22 | 358, 50, 25 | 32, 117, 66 |
| p99, ms | 70, 134, 34 | 858, 198, 40 | 61, 298, 198 |
| cores in use, with the start | 0.46, 0.46, 0.43 | 0.59, 0.64, 0.58 | 0.73, 0.75, 0.80 |
| peak memory, MiB | 184, 168, 186 | 812, 779, 832 | 867, 845, 845 |
| from a kill to `ready`, s | 0.2, 0.4, 0.2 | 2.4, 1.9, 1.2 | 2.7, 3.6, 3.5 |

**At its limit an old group is slower than a new one**, and it needs a disk read for each request at every signer. Here all seven share one disk, which gives about 80,000 reads a second.

| `--rate 40000` | confirmed a second | machine |
|---|---|---|
| new group | 34,243, 34,832, 31,668 | quiet |
| 500 million ids, with the reads kept out of the cache | None of three runs ended within 100 s. | quiet |
| 230 million, the same | 5,617, with the disk at its limit | busy |
| 230 million, with the file left in the cache | 21,751 | busy |
| 500 million on 0.2.0, all in the cache, with 16,000 offered | 8,612, 9,090, 11,057 | quiet |

With a disk for each signer, the read's 11 µs would take about a quarter off a new group's rate (computed).

## A disk for each signer

One-core machines with 4 GiB, 500 million ids, and `experiments/variants/old-group-apart.patch`. The machines' speed drifts, so each row has its own new group beside it. All but the last are single runs.

| the old group | 2,000/s: p99, ms | the new group's | most a second | the new group's |
|---|---|---|---|---|
| Straight after a cold start | 8,192 | 189 | 6,939 | 17,605 |
| Scans read neighbours together; 10 s of load first; a cache of 500 MB | 333 | not run | 10,424 | 15,818 |
| The same at another time | | | 9,292 | 18,447 |
| with direct reads | 131 | 95 | 9,458 | 18,447 |
| and no first survey | 422, while the machines copied files | 358 | 12,518 | 18,548 |
| **and the coins and the store's index in the cache** | 89, 86, 99 | 90, 97, 104 | 13,993, 14,565, 12,975 | 17,069, 17,892, 17,073 |

**Most of the first gap was the experiment's.** I had emptied the kernel's cache and then squeezed it, so coins came from the disk too, which a new group's never did. And an invented past has its store's survey still due, which took 9 to 12% of the core. A real group surveys once for each eighth that it grows, and pays that meanwhile.

**A cold start read far more than its filters.** A chunk is 16 values that lie side by side, and each was a read of its own. The profile was all page cache, and I take it that the kernel saw a sequential reader and fetched the blocks in between. A scan now reads neighbours in one call. With all seven cold, the p99 of the first seconds went from 8.2 s to between 3.5 and 5.6; the later runs also had the index cached. The rest is some thousands of reads in turn, on the loop. They could overlap.

**Direct reads** won once the profile had the whole cost: `readahead` twice, the read, and reclaiming the page. They are used only for a file over half the memory, so a young or small group keeps the cache. They only work ahead. Whatever they fail to read is left to the old path, so damage is found in one place.

| | through the cache | direct |
|---|---|---|
| `BenchmarkNewID`, 1.9 billion ids, µs of CPU (busy machine) | 14.9, 14.4, 15.6 | 11.2, 10.7, 10.5 |
| `experiments/reads` on six of the separate machines, 15 at a time | 8.4 to 13.3 | 5.0 to 7.3 |
| 400 at a time | 7.2 to 8.5 | 2.5 to 3.3 |
| A saturated signer at about 10,000/s: the rows' share of the core | 14.5% | 7.5% |
| searches after false alarms | 3.6% | 1.9% |

The one pair of whole runs showed no gain in the rate, with the survey and the cold coins in both. So the evidence is the CPU.

- A row is judged when it arrives, and only the verdict is kept. Nothing can now be dropped between a block and its epoch.
- A false alarm's block is fetched at that moment, with `readahead`. A goroutine for it would not help: on one core its read holds the only P.
- A block has about 40 ids, so a batch is small, and a read costs 7 µs where 400 at a time cost 3. Gathering a round's blocks is the next thing to try.
- No merge into the largest level was under way in these runs. Its sources are cold, and are read on the loop.

## The manifest

The digest was already a hash of branches of 1,024 entries, so nothing replicated had to change here either. A branch that rests keeps only its hash. `BenchmarkOldManifest` has 5.5 million entries; its figures are in the docs.

- **The worst cost was one that nobody had listed.** Every dropped range walked the whole manifest, and a range is dropped for each 65,536 ids. On day 100 that stops the whole group for 1.6 to 2.1 s, every half minute.
- **The table of branches** could have been written at each checkpoint. That doubles the manifest's writes, since each shelf is a branch. So a row is written only when a branch wakes or rests.
- **0.2.0 can run on the folder in between**, and ignores the table. So it counts only while it is sealed with the stored certificate, and is otherwise made again, in 3 to 5 s on day 100.
- **I thought that serving in linear time was enough.** Then the log of the first old group showed that a plain restart ends in a copy. On day 100 that is 286 MB of manifest, and four scans of the signer's own. A copy now fetches an outline of 280 KB, and then the branches that differ, for one round trip more. It asks in a field that 0.2.0 passes over, since an empty signer can't know its peer's release.

## What else grows

| | on day 100 | |
|---|---|---|
| The store's survey | 350 million keys | It ran after every start, and was 29% of a signer's first four seconds at 300 million ids. A start now goes on from the last one. |
| Volumes | About 75,000 files, of which a start checks each size | Not measured beyond 500 |
| The scrub | 13 days for a pass | Left |
| Pebble's index | 15 GB, against a cache of 128 MiB | Not measured. False alarms, 3% of new ids, and reads of old requests go through it, one at a time, on the loop. At 25,000 a second that may be the limit. |
| The file's rewrite | 270 B an id, and 2,700 on day 1,000 | A second file for the oldest runs would stop that, for a second read. |

## Records were not made smaller

A record of a UUID and a random script takes 112 bytes, of which 74 are random. On such pages S2 saved nothing, and zstd 9% for 1.5 µs a record. Packing the id's hex and the template's number would save about 27 bytes (computed). That is a fifth of an old state, and so of a copy, for a second format of the one thing that is kept for ever. It was not built. Nor would it be free: a record is read several times on its way, in place, and a packed id would have to be unpacked for each. The template's number has a fixed size so that it can be filled in where it lies.

## Timer slack

The monitor thread has 1 ms of slack, and starts a thread whenever it takes a P from a system call. Those inherited it. The old test looked only at threads that Go's scheduler had started, and also passed with no slack at all.
