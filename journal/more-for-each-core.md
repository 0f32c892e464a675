# More for each core

**The aim** was 1.5 times the default rate of 01c4113, 2.5 times with vector signing, 1.8 with only AVX2, and 100,000 a second on three cores. **None was reached.** Signing became cheaper, but the plan has become dearer, and the default rate shows no gain.

## Rates

`quorate bench --signer-cores 1 --duration 25s --coins 3000000 --answers=false`, on 12 cores of a Zen 5 virtual machine. Its other 20 cores and its disk were busy, and 01c4113 itself gave 24,006 in another sitting. These are single runs, because the cores were seldom free. Each pair ran in turn. Every audit passed.

| | offered | confirmed a second | times | cores of seven |
|---|---|---|---|---|
| 01c4113 | 32,000 | 26,645 | 1 | 6.51 |
| 5a6759db, under `perf` | 32,000 | 27,097 | 1.02 | 6.46 |
| 01c4113, vector, under `perf` | 50,000 | 40,951 | 1.54 | 6.00 |
| 5a6759db, vector | 50,000 | 43,843 | 1.65 | 5.68 |
| 5a6759db, vector, under `perf` | 54,000 | 39,208 | 1.47 | 5.52 |
| 5a6759db, vector, with AVX-512 switched off | 44,000 | 37,339 | 1.40 | 6.02 |
| two dead: 01c4113 | 25,000 | 19,811 | 1 | 4.48 |
| two dead: 19666135, under `perf` | 25,000 | 19,642 | 0.99 | 4.42 |
| two dead: 19666135, vector | 42,000 | 37,917 | 1.91 | 3.79 |

The ledger took 30 to 36 µs a request, and 62 without AVX-512. The load with its client took 22 to 29. Neither filled its cores.

At 2,000 a second, in runs of 12 s in turn, 01c4113's p99 was 82, 72 and 55 ms, and 19666135's was 125, 62 and 48. That is too noisy to tell them apart. The newer signers took 12 to 22% more CPU, and we didn't find which change did that.

## Each change by itself

Rates can't show a gain of 2% on that machine. So these are shares of `perf` samples of all seven signers at overload, where the table names nothing else.

| change | before | after |
|---|---|---|
| [dcrd's nonces](cheaper-nonces.md), by default | 9.5% | 5.1% |
| [nonces in lanes](cheaper-nonces.md), with vector signing | 20.2% | 2.8% |
| [kernels for AVX2](lanes-with-avx2.md): µs a signature | 20.4 | 8.0 |
| [two hashes at a time](lanes-with-avx2.md), without AVX-512: µs a signature hash | 1.01 | 0.50 |
| paid requests indexed by runs, with vector signing: the follower's `extend` | 2.7% | 1.5% |
| the same: the map's look-ups in `trim` | 1.2% | none |
| sequences hashed in lanes, with vector signing: signature hashes | 2.7% | 1.8% |
| several jobs signed as one, with vector signing: libsecp256k1 | 4.6% | 4.2% |
| an epoch's tags hashed together, and a report's coins sized at once: `BenchmarkRequest`, mean of six pairs | 8.64 µs | 8.60 |

The last is within the noise.

## Why the default stops here

libsecp256k1's curve takes 46% of a signer, and its nonces 5%. Neither can shrink while this project's arithmetic stays out of the default. For 1.5 times, all else would have to fall from 49 parts to 16.

That rest is flat. With vector signing, the plan is 24%, checkpoints and the store 14 to 17%, decoding 5%, and allocating and collecting, across all of those, 7%. No function of the plan takes over 1.1% by itself.

**The plan costs about 30% more than at 01c4113.** `BenchmarkRequest` took 9.7 to 11.4 µs against 7.5 to 8.7. The two shared one core in each of four runs, which gives both the same noise, and inflates both. The growth is spread over the bound on fees, the keyed tag, the list of deposits and the boxes for undo.

## What failed

| try | result |
|---|---|
| A build guided by the benchmark's own profile | 10.7 to 11.7 µs against 9.7 to 11.4, and four minutes of CPU to build |
| Compiler flags for libsecp256k1 | [3% at best](cheaper-nonces.md) |
| An aligned frame for the AVX2 product | k·G took 3.93 µs either way |
| Wider dice for the signing set (300 ms), rounds of at most 25 ms, or 40,000 unsubmitted requests | Switched every 3 s within one run, vector signers were 77 to 82% busy, against 80. Default ones were 95 to 96%, against 94. The rates differed by less than the noise. |
| Four times as much between checkpoints | `BenchmarkRequest` gained 5 to 9%. Not taken: [it lengthens the tail](fair-shares.md), and the interval is part of the protocol. |

## What is left

- **Vector signers idle for a fifth of the time.** I blamed the limits, wrongly, as the table shows. In steps of 100 ms, one or two signers are full with collecting garbage or compacting, and the rest wait for their signatures. Signing is only a fifth of their work, so moving it can't even that out.
- **Fresh pages for the kernel's file cache** took 1.5% of a vector signer in one profile, and 8.5% in another. Writing over old logs and volumes would save that.
- **Several cores.** Seven signers of three cores need about 27, which were not at hand. Five unpinned ones, with two dead, confirmed 52,643 and 56,053 a second on 1.1 cores each. The loop took about 9 µs a request, so it allows at most 110,000 (computed). But it was only half busy, and rounds took 60 ms against a pace of 23. A round waits for the slowest signer's epoch, then for its sync, and for whichever is writing a checkpoint. Writing those off the loop, and proposing before an epoch is applied, are the next things to try.
