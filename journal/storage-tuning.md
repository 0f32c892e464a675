# Storage on one core

The state's large values have since left Pebble: see [volumes](volumes.md). The flushes and compactions below are from before that.

All figures are from one core of a shared, busy 32-core AMD EPYC machine with ext4. Differences under about 20% are noise.

## The logs
A round waits for one sync, so that path is one write, one `fdatasync` and a 29-byte write to the `SYNCED` file. Zeros are written ahead in growing steps, because the first write to a block from `fallocate` still changes metadata. Sealing and deleting segments happen in the background. The cost is that the bytes of small syncs are written twice (`round-cost.md`).

| Measure | Result |
|---|---|
| Append seven 2 KiB blocks and sync (`BenchmarkRound`) | 0.30 ms on average, 1.3 ms at p99 |
| Open a folder with 1 GiB of history, from a warm page cache | 13 ms |

Each segment's header describes the segment before it, so opening reads only headers and the last segment.

## Idle groups
Pebble's compaction scheduler wakes ten times a second for each store, and Pebble preallocates each write-ahead log at the size of a memtable. Both are replaced. 200 open folders with one write each took 81 MiB of memory, 15 MiB of disk, 2,600 file descriptors, and 0.15 ms of CPU in five seconds.

The first replacement scheduler was wrong. It assumed that Pebble asks again after a refusal, but Pebble waits to be called, so compactions stopped for good. Every test passed. `BenchmarkNewKey` showed it: 29 µs a key at ten million keys. After the fix it took 18 µs, on a busier machine. `TestCompactionsKeepRunning` now checks for it.

Random keys stay dear, which supports the treasury's choice to store only pages under rising keys.

## Flushes and compactions
Measured with the treasury's `BenchmarkRequest`, and with `BenchmarkBesideCompactions` for stalls.

| Idea | Result | Kept |
|---|---|---|
| Buffer table files in 256 KiB | Pebble's write calls fell from 10.9% to 4.2% of the process's CPU | Yes |
| End tables where the key's first byte changes | 15.8 µs a request against 15.7, and 5.7 GB written against 5.2 | No |
| Sleep after each 1 ms of compaction, so that rounds get the core (commit 81cb270, `shield.go`) | 0.8 to 1.6% of the time in stalls over 5 ms, against 1.0 to 1.1% without | No |
| `GOMAXPROCS=2` on the one core | 0.4 to 0.5% in stalls | The host sets it |

The guess behind the sleeps was that compactions hog the scheduler. The last row suggests instead that background system calls hold the only processor until the runtime takes it back.

## Open
- When a memtable fills, the write that finds it full syncs the old write-ahead log, on the caller's goroutine.
- `BenchmarkRequest` runs at about three times the target rate, and there the slowest epoch took 0.4 to 0.6 s, with writes blocked inside Pebble's commit. It has not been measured on a quiet disk at the real rate.
