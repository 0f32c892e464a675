# What makes the tail at one site

## The problem

Once [a round waited for one fsync](one-sync-deep.md), the layout `one-site` with 10,000 treasuries and backups had a median near 43 ms and a p99 near 80. I traced each signer's collections of garbage, checkpoints and saves, and sorted the client's waits by what they met. This is one run of 24 s:

| the request met | share of all | p50, ms | p90, ms | share of the slowest 2% |
|---|---|---|---|---|
| nothing | 24% | 42 | 48 | 12% |
| one signer's collection | 11% | 49 | 67 | 49% |
| the writing of a checkpoint | 7% | 46 | 54 | 4% |
| both, or two collections | 2% | 52 to 67 | 73 to 83 | 21% |
| saves of backups, or the sealing of a checkpoint | the rest | | | 14% |

A collection marks for about 150 ms, every 9 s at each signer. Meanwhile its blocks are held for 6 ms in place of 3, and for 14 at worst. An epoch then takes up to 44 ms in place of 17, probably because late blocks put slots in dispute.

## Changes

Each figure is one traced run of 24 or 36 s, on a machine that others were using. Runs of one program differed by 10 ms, so only the directions count.

| change | p99 before and after, ms | verdict |
|---|---|---|
| The backup made two fifths of the garbage. Reuse its queue, size each entry once, and lend scans their buffer. Save the state when the log has cost four times the last save, within the same 32 to 128 MiB. | 87, 70 | Kept. Requests that met a collection fell from 12% to 9%, and a signer took 0.52 cores in place of 0.55. A restore reads more log on average. |
| All seven wrote a checkpoint at once, since a write takes 200 ms and the turns lay 20 ms apart. Spread them over half the period. | 70, 68 | Kept. The p90 of requests that met both a write and a collection fell from 85 to 56. A restart under load replays up to 1.5 s more. |
| Give a thread a slice of 0.1 ms only while it syncs, so that it preempts the collector. | 78, 81 | Not kept: `experiments/variants/short-slices.patch`. A block was held for 5.1 ms in place of 6.0 during a collection, and the tail didn't move. |
| `GOMAXPROCS=2` on the one core | 78, 75 | Not kept. The collecting signer got slower, and the others went on without it more cleanly. |

I had expected the wait for the processor after each fsync to matter most. Outside collections it is about 0.2 ms. My first traces were also useless: other programs' tests ran on the same cores, since idle priority doesn't rank across the kernel's automatic groups.

## What stops it now

The median is six to seven rounds. A round takes about 6 ms, of which the disk takes 2.3, and a signer's core is over half busy. So even a run with no tail would only just reach three times the floor, which is 45 ms. The heap can't grow within the default `memory_mib`, so fewer collections need less garbage. Shorter ones need fewer live objects, of which about 60% belong to the treasuries' accounts.

## An era's end beside slow disks

It once stopped payments for 9 s, with syncs of 100 ms at a signer that the quorum needed. On a file system in memory, closing a folder, renewing it and opening it again make 138 fsyncs, nearly all in a row. That is enough to explain it. A start alone makes 22. Emptying the logs in place would save most of them, and was not built.
