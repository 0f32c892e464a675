# Telling a new id from 50 million old ones

**Problem.** Ids are never forgotten, and nearly every one that arrives is new. Every signer asks "have I seen this?" for every request, on the core that also signs. The answer's pages must be the same at all signers, a restart may load nothing large, and the simulation has no background threads.

## Options

`experiments/idindex` adds 12 million random ids on the real store, on one core of a busy AMD EPYC machine. Figures are the process's CPU for each id, so they include compaction.

| way | first 3 million | last 3 million |
|---|---|---|
| A Pebble key for each id, looked up first | 8.5 µs | 11.2 µs |
| The same with no look-up: the best that any filter in memory could do | 4.8 µs | 3.9 µs |
| **Own runs, stored as large Pebble values** | 1.4 µs | 2.0 µs |

The second row ruled out the obvious design, a filter in front of Pebble: inserting and compacting random keys costs twice what the whole of the third does. That filter would also have to be rebuilt or checkpointed at each restart.

Not built: all hashes in memory (at least 400 MB at 50 million, and a slow restart), and runs that are never merged (one more filter probe for each run, without end).

## The design

A table of 65,536 hashes becomes an immutable run, and four runs merge into one. Hashes are uniform, so their leading bits address a block, and a merge is a partition with no sorting. Merges advance as ids are added, so the layout is a function of the count alone: no manifest, and the same bytes everywhere. Filters are stored with their runs and read on first use. A hash has 64 bits and the record confirms a match, so a collision costs one read. The index keeps under 16 bytes an id.

## What I got wrong

- **The cost of a read.** I assumed 15 µs. Under write load a Pebble seek took about 90, and reads were a quarter of all CPU. Shelves and merges now read 16 pages in one scan, and the small runs have filters of 32 bits an id. With fewer allocations too, a request fell from 19 to 12 µs.
- **The cost of a filter probe.** About ten probes are ten cache misses, which took up to 2 µs with 50 million ids. Touching the lines for 32 ids in a tight loop overlaps them: 0.65–0.77 µs became 0.37–0.53 at 16 million.
- **Replays.** A liar may repeat old signed batches, at two reads an id. Those ids have consecutive records, so the next record is tried first. 1,000 replayed ids now take at most 20 reads.
- **Restart.** One took 8.5 s, after a run that left compaction far behind. The likely cause is that Pebble's `Open` waits for any compaction that its recovery starts. The store now starts none until it is open. Restarts since took 0.2 to 0.9 s.

## Tried on the store, and not kept

Each was one noisy run against an unchanged store. Blocks of 16 or 32 KiB and an eager level 0 moved the CPU for a request by about 3% or less. Small tables with 32 KiB blocks raised it from 13.1 to 17.6 µs. Pebble's value separation lowered it to 12.5, and cut the time in reads by four fifths. It is still an experimental option there, so it waits.

## Past the budget

The filters of more than 200 million ids did not fit. See [age](age.md).

## What is left

The aim was 6 µs for a whole request. The median epoch takes 6 to 8, but flushes and compaction bring it to 15, and to 21 with 50 million past ids. That load has two deposits for each request, and each is written to a shelf and to the event log. Compaction takes about 2 µs with 300,000 coins, and more in a larger store. The rest is mostly cache misses.

## The filters in plan 5

Ids are indexed in sorted runs, each with a Bloom filter of 2 bytes an id. A process keeps the newest filters in memory, within about half of its heap: 361 MiB by default. Half of that is divided evenly among its groups, and half by their numbers of ids.

Older filters are copied to the file `current/filters`, interleaved so that one read probes them all. The reads for a block's ids start when it arrives, and overlap. On Linux, a file that is larger than half the machine's memory is read in batches, past the kernel's cache. With the default memory a lone group has no such file for its first 134 million ids, and writes it anew in the background after each 134 million more. Meanwhile it is on the disk twice.

The file is the signer's own, and a backup may leave it out. It is made only of pages that match the state's manifest. It is deleted if a page of the index turns out to be wrong, or a copied state has other ids, or there is no whole state. If it is missing or damaged, as after an upgrade or a lost disk, the signer writes it as fast as it can. Until then a new id costs a read for each old run. See [the figures](figures-at-0.7.0.md#age).
