# The first quiet timing of many treasuries

**Question.** Every figure for many treasuries came from an overloaded machine. Did the accounts, the syncs beside the loop and the client's new router cost one treasury anything, and how far off are the aims for 10,000?

Commit dbedede ran in turn with 0.4.0 on a quiet machine, with a core for each signer.

| | 0.4.0 | dbedede |
|---|---|---|
| One treasury: p99 at 2,000/s, ms | 37, 39, 36 | 33, 36, 38 |
| cores for that | 0.53, 0.54, 0.55 | 0.60, 0.59, 0.60 |
| peak a second | 25,707, 23,231, 21,060 | 27,773, 26,078, 23,994 |
| 10,000 treasuries: p50 and p99, ms | | 76 and 205 |
| the same after two are killed | | 240 and 499 |

The machine slowed during the series, so only the pairs compare: the peak is 8 to 14% higher in each. That is within the range of 0.4.0's own runs, and which change gave it was not measured.

With 10,000, all classes wait alike, and the busiest signer used 0.66 cores. So the wait is not unfairness. A profile on the busy machine has 23% in flushing treasuries' heads, 9% in trials and 7% in deriving homes. That flushes cause the tail is a guess.

**Mistakes.** One run had both a flood and every treasury paying at once, so its 2.6 s can't be divided between them. The run with 30 million coins was given 200 s, which ended during its audit, and it then took two more minutes to stop.

## The table before it

```sh
bin/quorate bench --signer-cores 1 --rate 2000 --duration 15s --coins 2000000 --answers=false
```

Quiet machine, with the two programs in turn.

| load | figure | 0.4.0 | this release (c71258f) |
|---|---|---|---|
| 2,000/s | p50, ms | 22, 20, 17 | 18, 20, 20 |
| | p99, ms | 134, 32, 30 | **32, 34, 33** |
| | cores in use at the busiest signer | 0.52, 0.55, 0.53 | 0.54, 0.53, 0.53 |
| | a signer's peak memory, MiB | 214, 216, 238 | 264, 245, 238 |
| | bytes that it writes for each request | 4,195, 4,325, 4,787 | 4,770, 4,413, 4,422 |
| 45,000/s offered | confirmed a second | 23,676, 26,339, 27,695 | **25,082, 24,734, 25,738** |
| | peak memory, MiB | 685, 594, 611 | 577, 583, 588 |
| | bytes written for each request | 858, 850, 855 | 868, 885, 874 |
