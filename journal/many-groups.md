# Many groups in one process

All figures are from one 32-core AMD EPYC machine that was busy with other work (load average 15 to 100), in single runs. Trust the comparisons more than the values.

## Idle cost

**Problem.** 200 idle groups should take under 5% of a core and 1 GiB. With `quorate fleet up`, seven signer processes and two threads each, they took 140 MiB but 7.0% of a core. The profile showed almost no work, only wake-ups and small writes: a ledger heartbeat each second and a probe of six peers each 15 s, for each group at its own moment.

| change | signer | ledger |
|---|---|---|
| none | 7.0% | 10.4% |
| heartbeats on whole seconds | 5.3% | 3.7% |
| that, and heartbeats don't wake the group's loop | 4.7% | 3.7% |
| heartbeats on whole seconds, probes each 60 s | 2.6% | 3.9% |
| **heartbeats and the 15 s probes on whole seconds** | **2.7%** | 3.9% |

Rounding timers to the second lets groups share a wake-up and a write. It saves as much as probing four times less often, without noticing a lost block later. The first guess, that heartbeats were the whole cost, was wrong: the probes cost more.

## A flooded neighbour

Two groups share seven signer processes, each pinned to one core, and have separate ledger nodes. The quiet one gets about 10 withdrawals a second, and the benchmark's status reads, for 10 s.

| the neighbour | quiet p50 / p99, ms | with `GOMAXPROCS=8` |
|---|---|---|
| idle | 23 / 72 | 25 / 54 |
| 1,000 a second | 33 / 60 | 44 / 94 |
| offered 15,000 a second, more than it can pay | 168 / 332 | 147 / 317 |

Every audit passed. Queues and links are bounded for each group, but CPU is not, so an overloaded group slows its neighbours by about 300 ms. With one ledger node for both it was 330 / 512. More threads were meant to let the kernel favour the quiet group, and made no clear difference. Groups have since come to take turns (`fair-shares.md`). Placement avoids the case: from 100 withdrawals a second, a treasury gets hosts to itself.

## Runtime settings

`GOGC=400` under a memory limit, and at least two threads, were chosen by reasoning and not compared with the defaults here. Under the flood above, signers peaked at 725 MiB against the 900 MiB setting.
