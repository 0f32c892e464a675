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

**The plan cost about 30% more than at 01c4113,** before [the second pass](#a-second-pass-over-all-but-signing). `BenchmarkRequest` took 9.7 to 11.4 µs against 7.5 to 8.7. The two shared one core in each of four runs, which gives both the same noise, and inflates both. The growth is spread over the bound on fees, the keyed tag, the list of deposits and the boxes for undo.

## What failed

| try | result |
|---|---|
| A build guided by the benchmark's own profile | 10.7 to 11.7 µs against 9.7 to 11.4, and four minutes of CPU to build |
| Compiler flags for libsecp256k1 | [3% at best](cheaper-nonces.md) |
| An aligned frame for the AVX2 product | k·G took 3.93 µs either way |
| Wider dice for the signing set (300 ms), rounds of at most 25 ms, or 40,000 unsubmitted requests | Switched every 3 s within one run, vector signers were 77 to 82% busy, against 80. Default ones were 95 to 96%, against 94. The rates differed by less than the noise. |
| Four times as much between checkpoints | `BenchmarkRequest` gained 5 to 9%. Not taken: [it lengthens the tail](fair-shares.md), and the interval is part of the protocol. |

## A second pass over all but signing

Six small changes, none of which alters a derived or stored byte. **They win back a quarter of the plan's growth**, so `BenchmarkRequest` still costs 23% more than at 01c4113. The floor of 5 µs is no nearer to speak of.

Shares are of `perf` samples of all seven vector signers at overload, in three pairs of runs in turn, without and with the first five changes. The last has one run after. For `BenchmarkRequest`, all versions shared one core at once, which inflates them alike. Its figures are means of six, each with the changes above it.

| change | part | before, % | after, % | `BenchmarkRequest`, µs | its bytes allocated |
|---|---|---|---|---|---|
| 01c4113 | | | | 8.28 | 2,457 |
| before this pass | | | | 10.84 | 3,183 |
| a page of events takes an earlier one's memory, and deposits are filled in place | `noteDeposit` | 1.72, 1.53, 1.55 | 0.95, 0.87, 0.87 | 10.64, for the memory alone | 2,881 |
| a report's coins are packed without a copy | `SetDeposits` | 0.41, 0.45, 0.43 | 0.27, 0.24, 0.26 | 10.36 | 2,589 |
| the bound on fees walks the pool once where one coin is enough | `inputsBehind` | 0.78, 0.81, 0.77 | 0.39, 0.46, 0.39 | 10.22 | 2,587 |
| the cosigner remembers the page last found | its maps | 0.90, 1.01, 0.94 | 0.56, 0.62, 0.61 | | |
| signature hashes reuse their memory | their allocating | 0.20, 0.20, 0.16 | 0.09, 0.07, 0.08 | | |
| a page of flights leaves its list in place | `without` | 0.23, 0.16, 0.21 | 0.00 | no change | |

That adds up to 2% of a signer. The cosigner's and the signature hashes' whole shares did not change by more than the noise.

At 48,000 offered, those pairs confirmed 38,048, 41,762 and 42,093 a second before, and 43,081, 44,318 and 43,678 after. The run with all six gave 41,921. An earlier run without any gave 26,563 while the machine's disk was overloaded. So trust the shares, and not the rates. Every audit passed.

I expected one large cause of the growth, and found none. The bound on fees and the list of deposits were about 2% of a signer each. Part of it is not the plan's: the benchmark's own ledger now makes a `ledger.Deposit` for each coin.

| failed try | result |
|---|---|
| Sizing a checkpoint layer's map at once, and reusing its index's batch | 87 fewer bytes allocated, but 7.62, 7.91 and 8.52 µs against 7.65, 7.86 and 8.47 |
| `PREFETCHT0` in place of loads for the id filters, with 2 million past ids | Prefetching fell from 3.1% of the benchmark to 2.4, and its whole time not at all. The instruction itself waits, perhaps for page tables. Not worth assembly. |

Outside signing, the largest single parts are now writing volumes (2.5%, mostly the kernel's fresh pages), the survey of the index (1.5%), the runtime's monitor thread (1.1 to 1.5%) and the id filters' cache misses (1.0 to 1.3%). Checkpoints and the store would gain most from fewer pages for each request, which changes what is stored.

## What is left

- **Vector signers idle for a fifth of the time.** I blamed the limits, wrongly, as the table shows. In steps of 100 ms, one or two signers are full with collecting garbage or compacting, and the rest wait for their signatures. Signing is only a fifth of their work, so moving it can't even that out. About a third of the idling later proved to have [another cause](block-before-the-turn.md).
- **Fresh pages for the kernel's file cache** took 1.5% of a vector signer in one profile, and 8.5% in another. Writing over old logs and volumes would save that.
- **Several cores.** Seven signers of three cores need about 27, which were not at hand. Five unpinned ones, with two dead, confirmed 52,643 and 56,053 a second on 1.1 cores each. The loop took about 9 µs a request, so it allows at most 110,000 (computed). But it was only half busy, and rounds took 60 ms against a pace of 23. A round waits for the slowest signer's epoch, then for its sync, and for whichever is writing a checkpoint. Writing those off the loop, and proposing before an epoch is applied, are the next things to try.
