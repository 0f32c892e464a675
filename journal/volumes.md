# Writing each byte once

**Problem.** With 30 million coins a signer wrote 3 to 7 KB for each request, and kept 250 bytes. The aim was 1 KB, at 2,000 a second and at capacity. Tracing one signer's writes for a minute at 12,000/s showed where they went:

| bytes a request | before | Pebble's value separation | volumes | with all of this page |
|---|---|---|---|---|
| the state: log, or volumes | 366 | 368 | 369 | 353 |
| the state: tables and blob files | 1,864 | 358 | 176 | 26 |
| history | 230 | 231 | 227 | 14 |
| blocks, and the zeros ahead of them | 504 | 518 | 476 | 218 |
| all | 2,964 | 1,474 | 1,247 | 610 |

The last column also has fewer zeros for large syncs, and was run on a fuller machine, whose longer rounds make fewer blocks. All figures here are from a 32-core AMD EPYC machine with ext4 that many other jobs shared, so trust the bytes more than the times.

## The state

Nearly all of it is pages of queues and logs, of 2 to 7 KB, in some 300 places. Every flush therefore overlaps every table, and compaction rewrites pages that will never change.

`BenchmarkRequest` with 30 million coins and 3 million requests, the three side by side, twice:

| | CPU for a request, µs | written, bytes | restart, s | disk for 1,826 MiB |
|---|---|---|---|---|
| Pebble alone | 8.9, 10.1, and 6 s of compaction left over | 1,223, 1,171, and what is left over | 0.26, 0.29 | 2,121, 2,163 |
| Pebble's value separation (`experiments/variants/value-separation.patch`, for commit 767bbe2) | 9.5, 9.4 | 924, 923 | 0.12, 0.20 | 2,267, 2,268 |
| **volumes** (commit e784b30, and after) | 7.1, 6.9 | 512, 507 | 0.06, 0.06 | 2,370, 2,368 |

In `quorate bench`, for 15 s just after an import of 30 million coins, with a core for each signer. Only the state's store differs, so all three have the changes to history and blocks below. The machine's speed drifted between runs.

| | 20,000/s: p99, ms | bytes, by the kernel's count | 2,000/s: p99, ms | bytes |
|---|---|---|---|---|
| Pebble alone | 653, 4,352 (not held) | 4,964, 4,694 | 141 | 18,309 |
| value separation | 371, 960 | 942, 954 | 37 | 1,897 |
| **volumes** | 512, 563 | 619, 617 | 34 | 1,724 |

So the waits don't separate the last two. Value separation is ten lines, and gets most of the way. It lost on three counts. It still writes everything twice, since Pebble's log has the values too. Pebble 2.1.7, the latest release served, panics on a damaged blob file (`TestDamageToAnyFileIsReportedOrHarmless` shows it), and a compaction could do that on a goroutine where nothing can recover. And it raises Pebble's format, for an option that is still experimental.

An index wholly in memory was not built. It would save perhaps 1 µs, but grows with every request ever made, and 0.1.0's folders and the ledger would still need Pebble.

### Choices within the design

- **The volume is the log.** With Pebble's log beside it, the kernel could write back a pointer before its value, and a start could not undo that. Syncing the value first would put an fsync in every write. So Pebble has no log, the index records how far it goes, and the volumes are synced before Pebble creates any table.
- **No account of garbage.** Keeping one means reading the old pointer at each write, and getting it right across crashes. The index is about 2% of the data, so adding it up after each eighth of growth is cheap, and has no state.
- **One stream.** I expected to need separate files for records, which live for ever, or they would be moved again and again. But values are moved in bursts, far faster than new ones come, so they end up together anyway.
- **A snapshot pins only the volumes that existed when it was made.** The simple rule, to delete nothing while an older snapshot is open, would let one faulty peer fill the disk.
- **No migration.** A pointer has a length and a first seven bytes that no value of 0.1.0 has, so old pages are read where they lie.
- **No cache of values.** The kernel has one. With it emptied, half a million requests took 5.3 µs each, and 4.2 once the import wrote 16 MiB at a time in place of one, so that a shelf's pages lie together. Pebble alone took 5.0. That disk is fast. On one that manages few reads a second, deposits' pages lie further apart than they did in tables, and that is not measured.

### Space

40 million requests from 300,000 coins wrote 26.3 GiB, or 707 bytes each with all moving and compaction. The folder then took 10.9 GiB for 6.4 GiB of live data. Volumes settle just above the half at which they are emptied. A higher threshold would trade writes for disk, and was not tried. That run went at six times the target rate, on a machine with a load of 80, and one epoch took 2.2 s; I did not find why. The run before it had no epoch over 52 ms.

### Others who gain

| | Pebble alone | volumes |
|---|---|---|
| the ledger's `BenchmarkHistory`, 2 million spends: written, MB | 1,320, 1,845 | 344, 344 |
| spends a CPU-second | 222,000, 222,000 | 266,000, 260,000 |
| 200 folders, each with 100 checkpoints of 86 KB: CPU for one, ms | 3.4 | 1.2, 1.5 |
| open files of an idle folder | 13 | 8 |

### What I got wrong

- **The index is not free.** It first took 176 bytes a request. Pebble counts each flush twice towards `L0CompactionThreshold`, so every second flush rewrote all 22 MB, and deletions at the heads of queues started more. Eight flushes to a compaction, and none for deletions, cut an import and 5 million requests from 1,000 MB to 309.
- **Pebble can lose its manifest in a power loss.** It points a marker to a new manifest before syncing the folder. The new test of power loss hit that once, in a start. It was there in 0.1.0, on file systems that reorder names. The shield now syncs first.
- **One test proved nothing.** Of eight planted faults, leaving a torn write unerased passed: the test tore a volume's first batch, and such a volume is deleted instead.

Volumes are also synced every 512 KiB in the background. In three pairs of `BenchmarkRoundBesideCheckpoints` the longest sync of a round fell from 56, 394 and 29 ms to 30, 65 and 8. Its p99 did not move beyond the noise.

## History

Each payload was written in its block and again in its epoch's record. The record could have pointed into the log of blocks, but serving a laggard would then need a search for each block, and 768 MiB would hold fewer epochs. The better question was who reads history: only a member that lacks those epochs. A member's attestation says that it has them on its disk. So records wait in the log's buffer, and are dropped once all have attested the checkpoint after them. A healthy group writes next to none, and one with a member away writes all, as before.

The price is that a signer restored from a backup copies the segments that differ, where it used to replay.

One trap: a restart adopts replayed epochs only if history runs unbroken from its state. With a gap before a checkpoint that was not yet synced, a power loss took a signer from an attested epoch 634 back to 342. It now syncs the state before it attests adopted epochs (`spared_history_test.go`).

## The log of blocks

At 2,000/s it is most of what is left, since a round's blocks take 5 KB whatever they carry. They name the same parents and carry the same reports, so a sync's records are now compressed together.

| on 4,909 bytes of a real round | bytes | µs |
|---|---|---|
| **S2** | 2,144 | 2.3 |
| S2, better | 2,124 | 6.8 |
| Snappy | 2,303 | 2.0 |
| MinLZ | 2,138 | 1.8 |

In six pairs of runs CPU and p99 differed only by noise. The state is not compressed: it is mostly hashes.

The kernel counts more than the program writes, since each sync writes its last page again:

| at 2,000/s, bytes a request | rounds a second | passed to `write` | counted by the kernel |
|---|---|---|---|
| before, 300,000 coins | 265 | 2,476 | 22,933, because the zeros were cached in large pieces |
| now, 300,000 coins | 225 | 985 | 1,442 |
| the same, on free cores | not counted | not traced | 1,745 |
| now, 30 million coins, on a full machine | 105 | 808 | 1,020 |

So by the kernel's count 1 KB is missed at this rate. About 350 bytes are the state, 300 the blocks, 300 their zeros, and 2 for each round in a second are the repeated page. Two more designs were looked at:

- **Direct writes.** In a small C program a sync of 2,150 bytes took 56 µs of CPU and wrote 6,243 bytes through the cache, 39 µs and the same bytes directly in pages, and 32 µs and 2,660 bytes in sectors of 512. That is 2% of a round. It needs the sector's size and a fallback for file systems without direct writes, and a disk with 4 KiB sectors writes the page anyway.
- **Reusing dropped segments in place of zeros.** On paper only. It saves 300 bytes, which is not enough, and stale records would need a secret in each checksum, since a faulty member chooses their content.

## Checkpoints

With the store out of the way, all seven stop for 1.4 ms at a checkpoint at 2,000/s (2.9 at most), and 2.4 ms at 20,000/s (14 at most). Writing it takes 1.2 to 1.6 ms, in turns. The whole path is 1.2 µs a request at 20,000/s, spread evenly over hashing, copying and the kernel, so nothing in it was worth a new design.

I expected that the flushes between checkpoints could now go. They cost 4 ms a second at 2,000/s. But without them the common stop was 3.2 ms and up to 10.6, and p99 was 26, 26 and 48 ms against 25, 24 and 26. They stay.

## Sizes in plan 5

Pages are appended to files of about 30 MiB, `state/*.volume`, which are smaller in a process with many groups. Pebble holds their index and the values under 256 bytes.

Each time the folder has grown by an eighth, the signer empties and deletes the volumes that are less than a third in use and have stopped losing values. If the whole folder is less than half in use, the emptiest go at once. So the state can take up to about 2.5 times its live size, and a peer's copy keeps the volumes that it began with.

A settled request keeps 116 bytes with an id of 36 characters, and 209 with one of 128.
