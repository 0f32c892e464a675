# Tills and trays: coins for 10,000 treasuries

**Problem.** With 10,000 treasuries the p99 was six times that of one, and the peak rate a sixth. The plan cost ten times as much for each request.

The benchmark has 2.3 deposits for each withdrawal. With its input and its change, a request moves 4.3 coins, nearly always on different shelves. Each shelf had its own pages. So each coin cost a read of about 15 µs on the loop, and a page in the next checkpoint. Each touched treasury also encoded all its shelves again at every flush.

## The floor

Computed, for what a request must cost beyond one treasury's.

| | count | µs |
|---|---|---|
| An account that is not in the processor's cache | 6 visits of 8 misses, at 0.1 µs | 5 |
| An address's marker | 0.85 for each signer, at 3 µs | 2.5 |
| New coins, hashed and written | 140 bytes | 0.3 |
| Reading an old coin | one request in five, at 10 µs | 2 |

That is 10 µs on top of about 35, so 78% of one treasury's rate is the roof.

## Options

| option | verdict |
|---|---|
| Keep more shelves decoded | Tried earlier: 475 MiB for half the reads. |
| Gather new coins in the head, and move the fullest shelf out | 64 coins fall on 160 shelves, so a move takes about three (computed). Not built. |
| One log of changes for the group | It writes least, but a start must read it all. Not built. |
| **A till of recent coins, and pages that all shelves share** | A shelf is a list that runs backwards through the pages, so adding coins reads nothing. |

Treasury 0 keeps its queues, since earlier releases stored them and a conversion must not touch coins.

The price: a pick takes a coin from the till of up to twice the closest value. Coins that came one by one cost a read each to spend. A tray stays as long as one of its coins does, and nothing compacts such trays. The first change to a run of 64 trays after a restart may read them all.

## What each step gained

`BenchmarkTreasuries -benchtime 200000x -coins 3000000`. The four builds ran at once on a busy machine, once each. The total includes a checkpoint for each 2,000 requests.

| step | plan, µs | checkpoint, ms | total, µs | bytes written | heap, MiB |
|---|---|---|---|---|---|
| before | 95 | 159 | 171 | 4,618 | 312 |
| a till of 16 to 48 coins in the head, and trays | 38 | 66 | 71 | 2,719 | 139 |
| heads saved eight epochs after their last use | 57 | 40 | 77 | 2,753 | 159 |
| the head lists only changes, and the till holds 32 to 96 | 41 | 22 | 52 | 1,428 | 180 |

One treasury's plan paid 2 to 4% for the first step: 9.5 and 8.3 µs became 9.6 and 8.6.

**Saving early** costs CPU. It removed the pauses of 10 to 25 ms that a trace showed three times a second. I expected those to be the tail, but the p99 went only from 157 to 147 ms, which is within the noise.

**Keeping each treasury's extended key** in the deriver saves one of two multiplications for a deposit address, and both for a home. It was not timed alone. Deriving is still 5 to 7% of a signer.

**Lines made on first use** took the heap from 183 to 150 MiB. I expected trials to get cheaper too, and they did not: 79 µs against 80.

**Reusing a trial's copies** removed the largest source of garbage, 560 MB in a signer's first 19 s under load. A collection slows a signer for 170 ms. It was not timed alone.

**Hints.** A segment whose last page changed was dropped from memory in favour of a hint that was not on the disk yet. Reading such segments again was 3% of a signer at full load.

**Two consolidations an epoch**, in place of 64. A payment of 50,000 coins among 1,000 treasuries then took 6.8 s instead of 4.5. The others' worst half second had a p99 of 231 ms instead of 289. These are single runs, and the second also had [brief reports](brief-reports.md).

## Forecasts cost more than they saved

With all of that, the p99 on the busy machine was still over 130 ms. Trials took a fifth of a signer's CPU, just before each block. Two pairs of runs in turn, at 2,000 a second:

| | p50, ms | p99, ms |
|---|---|---|
| with forecasts | 40, 34 | 218, 130 |
| without | 34, 33 | 86, 79 |

So a signer makes none while more than 32 treasuries are active. That number was not tuned. Five later runs without forecasts gave 98 to 155 ms, so part of the difference may be noise. I should have tried this before I made trials cheaper.

## At full size

One run had 30 million coins on 10 million addresses, still with forecasts. The load average was about 50, at which one treasury's p99 is about 65 ms in place of 35.

| | p50, ms | p99, ms |
|---|---|---|
| all up | 56 | 152 |
| two frozen | 90 | 237 |
| two dead | 85 | 227 |

When all paid within a second, the longest wait was 0.6 s. A signer peaked at 837 MiB, and was ready 4.5 s after a restart, of which 3.4 s went to replaying the 10 s that it had missed. Setting up took 108 s, and the run 21 GB.

## What is left

Full load is about half of one treasury's, against the roof of 78%. The profile is flat: 27% signing, 25% the plan, 11% checkpoints and 7% deriving. More load still lowers the benchmark's rate, from 10,800 at 17,000 offered to 8,700 at 32,000, in single runs. Its deposits grow with the offered load, and nobody can turn those away. That may not be the whole cause, since the signers were only 70% busy.
