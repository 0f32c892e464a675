# Quiet treasuries became busy ones by waiting

**Found by** the runs [at full size](the-tail-at-full-size.md), before the code was released. In a lasting overload, the quietest treasuries waited as long as the busiest.

**Cause.** A trace of the client's queues showed it. A treasury went ahead in [the backlog](a-backlog-goes-oldest-first.md) only with at most eight calls waiting. When the backlog stood still for a few seconds, a quiet treasury passed eight. It then waited for its turn among the oldest, and all its further calls with it.

**Fix.** A treasury is quiet by its rate, which waiting doesn't change: at most a quarter of that of the average call's treasury. Among equals none overtakes.

**Measured** on one idle host, in three pairs in turn for each try. Two cases ran side by side, with `$small` as in [the manual](../docs/performance.md#ten-thousand-treasuries):

```sh
quorate bench $small --layout one-site --dead nearest --rate 22000 --duration 40s
quorate bench $small --backlog 200000 --duration 18s --layout four-sites
```

| seconds | before | first try: by exact rates | before | kept: by whole calls a second |
|---|---|---|---|---|
| overload: p99 of the 9,000 quietest | 17.6, 12.0, 7.9 | 9.6, 7.5, 3.1 | 17.2, 3.9, 5.1 | 2.7, 3.7, 6.8 |
| their longest wait | 46, 29, 35 | 20, 11, 14 | 25, 20, 21 | 7, 10, 12 |
| p99 of ranks 11 to 100 | 39, 32, 30 | 39, 35, 37 | 20, 18, 18 | 17, 27, 28 |
| p99 of all | 42, 35, 40 | 46, 42, 41 | 38, 36, 33 | 33, 36, 36 |
| after an outage: the longest wait of a treasury with no backlog | 1.5, 1.5, 1.2 | 1.7, 1.9, 2.5 | 1.7, 1.5, 1.8 | 1.3, 1.2, 1.6 |

The first try made the last row worse. My guess is that it filled batches with single calls, and each treasury in a batch costs the signers an account. Keeping the slowest in the order in which they came ended that. The cores were faster in the second series, so compare only within a series.

**Cost.** Treasuries of middle size can wait half as long again. Quiet ones still wait seconds while a group is offered 1.4 times what it can pay.

**Test.** `TestNoTreasuryBecomesBusyByWaiting`.
