# What the fixes since 0.5.0 cost

Release 0.5.0 (683b6bd7) and commit 9a356470 ran in turn, three times each, on 32 idle cores of an AMD EPYC.

```sh
bin/quorate bench --signer-cores 1 --answers=false --duration 15s
bin/quorate bench --signer-cores 1 --answers=false --duration 12s --rate 38000 --coins 1000000
```

| | 0.5.0 | 9a356470 |
|---|---|---|
| p99 at 2,000/s, ms | 51.1, 35.5, 29.1 | 34.7, 33.9, 34.3 |
| confirmed a second, overloaded | 25,148; 27,608; 28,575 | 29,387; 30,459; 29,709 |
| a signer's peak memory then, MiB | 594, 639, 650 | 650, 719, 644 |
| bytes that the ledger then wrote for each payment | 300, 300, 300 | 603, 604, 603 |

The one clear cost is the ledger's [second copy](a-second-copy-of-the-ledger.md). The higher rate was not sought, and its cause was not traced. Backups, Bitcoin, many treasuries and payments between ledger nodes were not timed.

Commit 8955e0c6, with [milestones](milestones.md), was timed in the same way:

| | 0.5.0 | 8955e0c6 |
|---|---|---|
| p99 at 2,000/s, ms | 41.5, 35.9, 39.9 | 34.3, 37.9, 198.3 |
| confirmed a second, overloaded | 24,415; 28,588; 17,914 | 28,072; 27,184; 16,537 |

In the third pair the machine's host was busy: its processors waited 114 and 207 s in all, against 0.1 s in the other runs. The first two pairs show no cost.

Commits 484968c6 and c8f36468 were timed in the same way. The second [syncs a seal in each round](a-skipped-tripwire.md), and its blocks [carry the uptime](steady-clocks.md).

| | 0.5.0 | 484968c6 | 0.5.0 | c8f36468 |
|---|---|---|---|---|
| p50 at 2,000/s, ms | 22.7, 19.5, 18.9 | 21.9, 19.9, 21.7 | 25.9, 19.7, 16.9 | 22.1, 22.7, 20.9 |
| p99 at 2,000/s, ms | 52.7, 31.9, 30.7 | 37.9, 33.1, 37.9 | 49.9, 31.9, 27.5 | 33.5, 36.3, 35.1 |
| confirmed a second, overloaded | 23,099; 29,954; 27,541 | 28,277; 29,475; 25,650 | 26,140; 29,561; 32,166 | 28,071; 29,617; 25,856 |

By the medians, c8f36468 adds 2.4 ms to the p50 and 3.2 ms to the p99, and confirms 5% fewer. All three lie within the spread of 0.5.0's own runs.
