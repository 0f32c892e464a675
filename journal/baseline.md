# The baseline

The tag `baseline` is commit f498dca: the first on which the tests, the linter, the demo and both benchmark runs below were all seen to pass, with btcd's judgement among the tests. The cluster first paid 45 minutes earlier, at 4bbea9b, and parts of recovery, fleets and the operators' tools were written side by side with it. So the baseline is not a naive version: it already has early confirmation, crews and the fast ledger.

`quorate bench --rate 2000 --duration 30s --coins 1000000`, unpinned, on a busy 32-core AMD EPYC machine; 1.01 inputs a transaction; both audits passed.

| | p50 ms | p99 ms | max ms | longest pause ms |
|---|---|---|---|---|
| no faults | 38.7 | 75.1 | 119.5 | 44 |
| second run, before the fault | 32.7 | 69.5 | 93.8 | 55 |
| two killed | 33.5 | 55.1 | 81.5 | 40 |
| both restarted | 31.1 | 47.5 | 62.7 | 35 |

`order-first.md` explains the reference's bottleneck, and how this design avoids it. `docs/performance.md` compares the present code with the baseline on a quiet machine.
