# The figures at 0.7.0

These stood in `docs/performance.md` in release 0.7.0. In them "now" means the commit named.

A **wait** runs from a request's scheduled send until the client hears `confirmed`, less the ledger's 1 s delay. [`quorate bench`](../docs/benchmark.md) runs with fsync, TLS, uneven load, deposits and an audit. Each signer has one core, unless stated. A list of figures has one for each run.

| machine | what it is |
|---|---|
| quiet | An otherwise idle virtual machine with 32 AMD EPYC vCPUs and no AVX-512 IFMA; loopback |
| busy | One with IFMA, and 12 cores kept free while the others were overloaded; single runs |
| separate | A virtual machine with one vCPU and 4 GiB for each signer, and others for the ledger and the load. Their speed changes twofold within an hour, so only runs in turn compare. |

Each figure is from the latest run of its case, at the commit named. The journal has [more cases and the comparisons](figures-at-0.4.0.md), and [earlier runs](earlier-figures.md).

## Across regions, and on slow disks

```sh
bin/quorate bench --signer-cores 1 --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 \
    --total-coins 3000000 --addresses 1000000 --backup --duration 15s --layout four-sites --dead nearest
```

Quiet machine, at 98ba09c0, with [distances and syncs of 2 ms staged](../docs/benchmark.md#layouts), at 2,000/s. Release 0.6.0's signers ran in turn, by `--program`, with the same client. Three cases ran at once, on ten cores each, with their data in memory. The figures include the first two seconds, in which the client opens its connections.

| quiet treasuries' p99, ms | floor | 0.6.0 | now |
|---|---|---|---|
| `four-sites`, the two nearest dead | 612 | 1,600, 1,510, 1,715 | **947, 870, 986** |
| the same with `--bursty 0.5`, at 1a67f5d5 | 612 | 1,370, 1,421, 1,395 | 858, 870, 909 |
| `four-sites` | 288 | 2,176, 1,446, 1,664 | 454, 672, 467 |
| `uniform` | 215 | 474, 506, 499 | 352, 330, 333 |
| `one-site` | 15 | 115, 102, 89 | 64, 58, 65 |

Nine separate machines with the round trips of `four-sites` confirm that, at 176e5dc2. There the nearest site lost its power and its network under load, and came back 30 s later. The programs ran in turn, and every audit passed.

| quiet treasuries' p99, ms | 0.6.0 | now |
|---|---|---|
| all seven up | 2,099, 1,664 | 845, 666 |
| the nearest site dead | 1,370, 1,357 | **973, 1,050** |
| the worst second as it fails, over all treasuries | 5,100, 2,700 | 3,000, 2,000 |

The aim is 1.3 times the floor, or three times at one site, and no layout reaches it. When a site fails, the worst second should be at most twice the steady wait, and one run on separate machines missed that. The journal says [what stops each](what-stops-the-wait.md). [Placement](../docs/placement.md) says where to put the signers.

## Full load and backlogs

These are the same treasuries with no layout, timed in the same way and at the same commit. The cases with three cores a signer ran alone. Rates are in thousands confirmed a second, of 24 offered, or 46 with vector signing and 50 on three cores. Each ratio is of the medians. A signer took at most 1,512 MiB, where 0.6.0 took 802.

| case | 0.6.0 | now | ratio | aim |
|---|---|---|---|---|
| seven signers | 11.6, 14.0, 12.7 | 16.0, 14.2, 16.6 | **1.26** | 1.3 |
| with backups | 12.1, 11.8, 12.2 | 15.5, 16.8, 14.1 | **1.28** | 1.3 |
| five signers | 9.7, 11.4, 11.1 | 12.9, 11.5, 13.8 | **1.16** | 1.3 |
| with backups, and no other case beside it | 11.6, 11.5, 10.7 | 15.4, 15.5, 14.6 | 1.34 | 1.3 |
| vector signing | 18.0, 21.5, 20.2 | 23.3, 22.6, 25.2 | **1.16** | 1.5 |
| with backups | 16.7, 17.4, 18.1 | 21.3, 24.3, 22.1 | **1.27** | 1.5 |
| 2,000 a second beside `--flood 20000`, at f38a0205 | 11.0, 12.9, 11.5 | 13.5, 14.3, 12.5 | 1.17 | |
| three cores a signer | 28.6, 30.6, 30.3 | 42.7, 42.6, 44.6 | 1.41 | 1.4 |
| `--backlog 200000`, seconds to clear | 21.4, 19.6, 16.9 | 18.8, 14.6, 15.8 | **0.80** | 0.75 |
| with backups | 23.6, 20.9, 19.0 | 18.5, 15.8, 18.4 | **0.88** | 0.75 |
| with backups, in `four-sites` | 21.5, 20.7, 19.2 | 18.6, 15.2, 16.8 | 0.81 | |
| on three cores; the ratio is to 0.6.0 on one | 7.9, 7.1, 7.5 | 5.3, 5.2, 5.3 | 0.27 | 0.45 |
| meanwhile on one core, the longest wait of a treasury with no backlog, s | 3.1, 4.2, 3.1 | 0.6, 0.8, 0.5 | | 1 s |
| with backups | 5.8, 4.6, 3.5 | 0.7, 0.8, 0.7 | | 1 s |
| with backups, in `four-sites` | 12.5, 13.8, 11.0 | **10.4, 1.8, 6.0** | | 1 s |

Bold figures miss their aims. Runs of one program differ by up to a fifth, so the ratios near 1.3 could fall on either side. The journal has [where a core goes](ten-minutes-at-ten-thousand.md).

### Ten minutes with two signers dead

The aim is that five signers hold 10,000 a second for ten minutes with a p99 under 1 s, while the other two return. **It is missed.** These are single runs at f34197c1, with backups. Two signers die at the start, and return after eight minutes. Every audit passed, and a signer took at most 1,651 MiB.

| machine | confirmed a second with five | typical wait, s | p99 of the quietest 9,000 treasuries, s | of the busiest ten, s |
|---|---|---|---|---|
| quiet, one site, data on a disk | 9,825 | 0.4 | 2.7 | 87 |
| quiet, `four-sites`, data in memory | 9,796 | 1.8 | 17 | 16 |
| separate, `four-sites` | 4,601 | 295 | 285 | over 600 |

At one site no second's p99 passed 3.2 s for seven minutes. Then the group fell behind, and the busiest treasuries took the wait. On the separate machines the signer got only 46 to 68% of its core, and the client turned away a fifth of the requests at its limit of pending calls. The journal shows [where the time goes](four-sites-on-separate-machines.md#where-the-time-goes).

## A change of members or of wallet

With 10,000 treasuries, 30 million coins, backups and 2,000/s, confirmations stopped for 1.56, 0.95 and 1.07 s at three new wallets. At three changes of a seat they stopped for 0.99, 1.09 and 0.65 s. The limit is 3 s, and the aim is 1 s. That is one run with the faults `rekey` and `replace`, on eleven shared cores, with the folders in memory. With four sites staged, a request has waited up to 4 s through such a change.

## One group, one machine

```sh
bin/quorate bench --signer-cores 1 --answers=false --duration 25s
bin/quorate bench --signer-cores 1 --answers=false --duration 25s --rate 38000 --coins 30000000
```

Quiet machine, with the two programs of each row in turn.

| figure | earlier | now | aim |
|---|---|---|---|
| p99 at 2,000/s, ms | 0.4.0: 42, 34, 28 | 7d4fb1fe: **31, 26, 31** | no worse |
| | f498dca: 55, 46, 49 | 652dfde5: 29, 30, 33 | |
| confirmed a second | 0.4.0: 24,773, 19,519, 19,706 | 8c9610c5: **29,568, 22,055, 22,100** | 1.5 times; missed |
| with `--rate 37000 --coins 2000000` | 0.4.0: 25,325, 26,427, 27,220 | 7d4fb1fe: 31,027, 31,815, 30,856 | |
| with `--rate 35000 --coins 2000000` | f498dca: 15,932, 16,589, 16,804 | 652dfde5: 30,824, 32,218, 30,655 | |

With `--vector-signing --rate 58000 --coins 3000000`, 8c9610c5 confirmed 36,217, 39,244 and 39,365 a second. With three cores a signer, f52e2cc0 confirmed 67,650, against an aim of 100,000.

## Many treasuries

```sh
bin/quorate bench --signer-cores 1 --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 \
    --total-coins 30000000 --addresses 10000000
```

Quiet machine on a contended host, at 8c9610c5, with 2,000/s for 25 s. A signer took at most 808 MiB.

| p99, ms | busiest 10 | next 90 | next 900 | the rest | aim |
|---|---|---|---|---|---|
| all up | 75, 109, 104 | 76, 112, 115 | 76, 106, 102 | **84, 109, 102** | 100; missed twice |
| the 11 s after two are killed | 85, 110, 122 | 86, 112, 125 | 87, 110, 123 | 86, 109, 122 | 250 |
| beside `--flood 20000`, with a tenth of the coins and addresses | 155, 178, 197 | 154, 181, 198 | 157, 179, 197 | 160, 181, 194 | 250 |

When all pay within one second, with two dead, the longest wait is 0.3, 1.0 and 0.7 s.

One treasury on 10 million addresses kept 80% of its rate at 1df6be8b, and the aim is 90%.

## Separate machines

`quorate bench --dir`, for 25 s. The journal has [every run](on-separate-machines.md).

| case | 0.4.0 | f52e2cc0 |
|---|---|---|
| one treasury, p99 at 2,000/s, ms | 101, 107, 102 | 122, 126, 117 |
| 10,000 treasuries with 3 million coins | | 205, 173, 186 |
| with 30 million | | 218 |
| two signers lose power; a neighbour floods | | 253; 736 |
| one treasury, confirmed a second | 14,908, 12,753, 13,512 | 13,362, 13,917, 13,730 |
| with vector signing | | 22,800 |
| with five up, and one disk throttled to about 65 ms | 6,888 | 10,235 |
| longest pause when two lose power at peak; when all do, for 2.5 s | | 0.15 s; 4.7 s |

**These machines miss the aims for latency, and show no gain in rate.**

At d59e5566, with vector signing, backups and two operators down, four groups of 10,000 treasuries each confirmed 12,965, 10,518, 8,525 and 12,832 a second, of 13,000 offered to each. The slowest confirmed 8,046 on the same machines while the others were idle, so groups and their ledger nodes don't slow each other. By extrapolation, 1,000 such machines would serve a million treasuries at about 1.2 million a second. The aim is two million.

Four groups with a million treasuries in all paid the 8,000 a second that they were offered, with a p99 of 1.3 to 3.8 s. A signer keeps 16,384 treasuries in memory, and loading the others takes half of its core when there are 250,000. It keeps fewer if their policies and volume windows would take over a quarter of its heap. Treasuries with equal policies share one copy.

## Outages, disks and single calls

Busy machine. The journal has each run, for [outages](back-from-an-outage.md) and [single calls](single-calls.md).

| case | command | result | aim |
|---|---|---|---|
| 200,000 wait, and seven signers return | `scripts/cases/outage.py` | paid in 11.2 s | 6 |
| five return | the same, with `--five` | 13.3 s | 10 |
| a neighbour's longest wait meanwhile | `--neighbour` | 0.5 to 0.8 s | 1 |
| the ledger restarts | `--ledger` | new requests wait 0.8 s | 2 |
| one call for each withdrawal | `go run ./scripts/cases/calls` | 10,000 a second | 15,000 |
| an fsync of 5 ms at all seven | `scripts/cases/slow_disks.py` | p50 is 48, 59 ms longer | 45 |

## Many groups

1,000 separate machines ran 136 groups [as a fleet](../docs/benchmark.md#driving-a-running-cluster), with vector signing, at commit b1ea39e:

| offered a second | stretch | confirmed a second | p99, ms | the worst group's |
|---|---|---|---|---|
| 1,000,000 | 28 s | 996,684 | 214 | 346 |
| | two operators lose power, 62 s | 1,000,449 | 266 | 608 |
| | they return, 30 s | 1,000,908 | 387 | 896 |
| 1,500,000 | 25 s | **1,486,440** | 256 | 653 |
| 2,000,000 | 30 s; one ledger node fell behind | 1,731,718 | 2,099 | 6,195 |

## The clients

`go run ./scripts/cases/clients FORM`, on separate machines, near commit abfccf0. One process offers 2,000 single withdrawals a second, and checks every receipt.

| client | form | p99, ms | CPU for each, µs |
|---|---|---|---|
| Go | `go` | 82, 75, 102 | 291, 235, 233 |
| Python | `futures` | 102, 106, 102 | 394, 392, 379 |
| Python | `asyncio` | 179 | 407 |

At 10,000 a second in calls of 500, Python takes a whole core, and fell behind.

## Age

Single runs on the quiet machine, at f52e2cc0 unless stated.

| case | result | aim |
|---|---|---|
| `--past-ids 500000000` and 10,000 treasuries, on shared cores at 1ca33a17 | 87% and 65% of a new group's rate | 85% |
| a `wipe` with 200 million ids, [on shared cores](backlogs-and-old-groups.md) | 0.59 times as long as with 0.6.0 | 0.7 times |
| `--past-ids 500000000` and one treasury | 16 GiB; 69% of a new group's rate | 32 GiB; 90% |
| a `wipe` in that last group, at 2,000/s | still not ready after 76 s; p99 of 176 ms | 60 s; 250 |
| `recover` of all seven, with 10 million ids, at 1df6be8b | no payment for 8.6 s | 120 |
| `--backup`, at 8c9610c5 | p99 of 60, 55 ms, or about 1.8 times | 1.5 |
| `BenchmarkGrowth` in `internal/core/treasury`, on the busy machine | 46 bytes a request | 45 |

## Overload

`go run ./scripts/cases/overload --duration 12s --times 5 deadlines` offers five times a group's capacity, with deadlines of 5 s. At commit 5452ff9, with all seven signers on two cores of the quiet machine, the group paid 8,028, 9,497 and 9,159 a second. Over 98% of those were in time.

The client refuses the excess, but needs up to a second to learn the rate. Refusals of that second's calls can come late.

## Beside the reference

Igra, the reference, votes on each request. The journal compares [the designs](order-first.md) and [their figures](figures-at-0.4.0.md#beside-the-reference).

## Sizing

Size a group by what five signers carry, and use about 60% of that. The backlog of an outage then drains in one and a half times the outage's length.

| load on one treasury | separate machines |
|---|---|
| under 50/s | A [share](../docs/fleet.md#costs-of-sharing-a-process) of seven one-core hosts |
| up to 5,500/s | Seven with one core and 4 GiB; two cores for the [ledger](../docs/ledger.md#limits) |
| up to 9,500/s | The same, with vector signing at all seven |
| more | Several treasuries: with vector signing, 10 machines for each 10,000/s |

With thousands of treasuries and backups, allow 6,000 a second on whole cores, and 2,700 on separate machines like these. Keep a group to about 16,000 active treasuries.

- **Memory** stays near [`memory_mib`](../docs/configuration.md), and 900 MiB are enough for 30 million coins, unless Byzantine signers [flood it](../docs/protocol.md#floods).
- **Disk**, as an estimate: 100 bytes a coin, 300 bytes for each request ever made, or 60 with a [backup](../docs/backup.md), and 3 GiB for history.
- **Fsync** should take about 1 ms. At 2,000/s a signer makes about 110 a second, and each further millisecond adds about 11 to a wait.
- **Bandwidth**, each way, is up to 2.3 MB/s at 2,000/s and 10.5 at peak.
- **An empty disk** copies the live state before it votes. On one core allow at least 6 s for each GB, or one and a half times what the link needs if that is longer.
