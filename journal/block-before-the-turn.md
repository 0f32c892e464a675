# A block leaves before the turn

**Problem.** At overload, vector signers idled for a fifth of the time, and wider limits had not helped. At 2,000 a second on separate one-core machines, the median wait was 76 to 94 ms, against 50 to 62 at 01c4113.

Three costs had come with [taking the disk off the loop](disk-off-the-loop.md). Each lay in the order of a turn's steps, so no profile showed it.

## How they were found

Each signer logged when it made a block, finished a sync, reached a quorum and applied an epoch (`experiments/variants/rounds.patch`). One round at overload, in ms:

| signer | made its block | synced | had a quorum | applied the epoch |
|---|---|---|---|---|
| first | 53 | 56 | 90 | 99 |
| fifth | 64 | 76 | 76 | 86 |

The first could have had its quorum at 76. But the fifth's block completed the fifth's own quorum, and a turn sent its messages only at its end. So a round held two signers' planning in series.

## Each change by itself

Settings switched by the clock every 2 s within one run of `quorate bench --signer-cores 1`, so that both sides met the same noise. The machine's other 20 cores and its disk were busy.

| change | load | figure | before | after |
|---|---|---|---|---|
| A durable block is sent before the turn | vector, overload | cores busy | 79% | 85% |
| | | a round | 64 ms | 55 |
| | | CPU for a request | 19.3 µs | 19.0 |
| | 2,000/s | p50; p90 | 28; 43 ms | 26; 38 |
| A forecast goes with its block, and not a sync earlier | 2,000/s | turns in a round | 17.1 | 11.5 |
| | | CPU for a round | 2.63 ms | 2.45 |
| The forecast is made while the block is synced | 2,000/s | a round | 5.8 ms | 5.3 |
| | | p50; p90; p99 | 32; 45; 85 ms | 31; 44; 89 |
| | the same, with everything on three cores | a round | 17.1 ms | 15.9 |
| | | p50; p90; p99 | 134; 205; 270 ms | 126; 201; 279 |

The last change shortened rounds by only 2 and 5% in two earlier runs. Its p99 was higher in all four, mostly by about 3%. In those runs the loop gave way to the sync before it had served clients' streams. It now does so afterwards, which was not timed by itself.

A log's mark and the ledger's ranges no longer allocate. They were 6% of the garbage at 2,000 a second, which is too little to time.

The separate machines' median was then 74 ms against 01c4113's 68, in one pair of runs. That was with the first two changes, and also with payments attested past brief reports.

## What failed

At overload with vector signing, after the first change:

| try | result |
|---|---|
| A pace of 10 ms, which a backlog lengthens a quarter as much | 92% busy against 87, but the extra rounds took all of that |
| 60,000 unsubmitted requests | 51,593 and 46,916 a second, against 57,974 and 47,822 |
| That, and a pace of 20 ms | 49,884 and 48,937 |
| No linger for late blocks | No busier |
| Two Ps on the one core, so that a sync goes on during an epoch | 90% busy, but each request cost more |
| Making a block before applying the epoch | No busier |

At 2,000 a second:

| try | result |
|---|---|
| No signing, or no answers either, while the block is synced | p50 of 28 and 29 ms, against 26 |
| The loop waits for the sync, as at 01c4113 | 8 turns in a round, but only 1.5% less CPU, and a p50 of 27 against 26 |
| No linger | Rounds were a third shorter, and yet the p50 was 29 ms against 21 |
| No forecasts | p50 of 25 ms against 21 |
| No spare signer, with everything on three cores | 2% less CPU, and a p50 of 92 ms against 86 |

## Wrong guesses

- **"A round has become dearer,"** since signers used 0.60 cores against 0.53. [The governor](spare-cpu.md) aims at 0.6, so cores say little. Compare the CPU for a round.
- **"A window binds."** The rate held at 52,000 for seconds, which is about what the limit and a pace of 50 ms allow. Doubling the limit changed nothing. The ledger and the load together used under half of their five cores.
- **"Signatures are wasted after an outage."** There were 5.08 for each request.

## Several cores

Five unpinned vector signers, with two dead and 80,000 offered, confirmed 47,162 a second on 1.2 cores each. A round took 70 ms. Of that, a signer's epoch took 28 and its sync 15, one after the other. So more cores would not help. Making a block before applying the epoch may pay here, and was tried only on one core.

That trace also showed a sync counted as 47 ms, because its time began with the turn. That is above the 25 ms at which health calls a disk slow. The signer now times the sync itself. On one full core this still includes waits for that core: 15 to 30 ms with default signing.

## Offering more lowers the figure

The benchmark makes about 2.2 deposits for each withdrawal that it offers, whether or not that is paid yet. Far beyond capacity, the first seconds go mostly to deposits. With 75,000 offered, a group paid 20,000 to 26,000 a second at first, and about 48,000 once the deposits had ended. That run also passed the client's limit of a million pending requests.

**Tests.** `TestABlockCanLeaveBeforeTheTurnButNotBeforeItIsDurable`, `TestAForecastLeavesOnlyWithItsBlock`. The simulation sends blocks early too, under the same checks.
