# The figures at 0.4.0

This is the page on performance as release 0.4.0 left it, with its comparisons with earlier releases and its figures unchanged. "This release" and "now" mean 0.4.0. [The manual](../docs/performance.md) keeps the latest run of each case.

A **wait** runs from a request's scheduled send until the client hears `confirmed`, less the ledger's 1 s delay. Every figure is from [`quorate bench`](../docs/benchmark.md), with fsync, TLS, uneven load, 2.2 deposits for each withdrawal, and a passing audit. Each signer has one core. Transactions have 1.01 to 1.05 inputs unless stated. A single figure is a single run.

| machine | what it is |
|---|---|
| quiet | An otherwise idle virtual machine with 32 AMD EPYC vCPUs; loopback |
| busy | The same kind, with other jobs running |
| separate | A virtual machine with one vCPU and 4 GiB for each signer, and others for the ledger and the load. They talk through tunnels that use their own core, differ in speed by up to a factor of two, and are throttled when their hosts are busy. The same machines' speed changes twofold within an hour, so only runs in turn compare. |

Lists of three are runs in turn with an earlier release, each with its own ledger and client. Only the first table is of this release. The rest are from commit 56fdc9e, just before 0.3.0, unless stated. This release syncs twice in a round, and a signature costs [about 2.5 µs more](own-nonces.md), which takes most from vector signing. [The journal](earlier-figures.md) has earlier commits' figures, and cases that were not run again: cut links, bursts, long lists, several cores and shared transactions.

## One group, one machine

```sh
bin/quorate bench --signer-cores 1 --rate 2000 --duration 10s --coins 1000000 --answers=false
```

Quiet machine, without AVX-512 IFMA, in runs of 10 s.

| load | figure | 0.3.0 | this release (9de16bd) |
|---|---|---|---|
| 2,000/s | p50, ms | 15, 15, 14 | 19, 20, 20 |
| | p99, ms | 29, 28, 25 | **32, 33, 36** |
| | cores in use for each signer | 0.55, 0.55, 0.56 | 0.52, 0.51, 0.51 |
| | a signer's peak memory, MiB | 177, 184, 183 | 165, 172, 186 |
| | bytes that it writes for each request | 2,402, 2,340, 2,425 | 4,599, 4,521, 4,507 |
| 45,000/s offered | confirmed a second | 26,852, 30,835, 31,466 | **26,785, 26,008, 26,110** |
| | peak memory, MiB | 590, 570, 591 | 608, 557, 569 |
| | bytes written for each request | 559, 552, 555 | 839, 836, 839 |

Signers spend spare CPU on shorter rounds, so a light load takes much of it:

| load | figure | 0.2.0 | 56fdc9e |
|---|---|---|---|
| 100/s | p50, ms | 19, 19, 19 | 11, 10, 10 |
| | p99, ms | 24, 23, 24 | **16, 15, 15** |
| | cores in use for each signer | 0.27, 0.24, 0.24 | 0.31, 0.30, 0.30 |
| 8,000/s | p50, ms | 73, 66, 66 | 36, 33, 37 |
| | p99, ms | 157, 87, 89 | **58, 50, 58** |
| | cores | 0.54, 0.45, 0.46 | 0.55, 0.54, 0.55 |

With `--faults`, in stretches of 3 s that follow each other:

| 8,000/s: p99, ms | 0.2.0 | 56fdc9e |
|---|---|---|
| two are frozen | 99, 114, 115 | 89, 90, 104 |
| they wake | 128, 142, 154 | 73, 77, 85 |
| two are 200 ms slow | 122, 122, 189 | 90, 90, 125 |
| they are quick again | 171, 154, 152 | 70, 77, 82 |
| two are dead | 106, 97, 97 | 92, 87, 94 |

With `--vector-signing --rate 75000`, on a quiet machine with AVX-512 IFMA, commit 4c7b7e0 confirmed **47,378, 52,098 and 51,524** a second. In turn with it, 0.2.0 confirmed 24,952, 23,903 and 23,269 of 45,000.

The first working version, f498dca, ran in turn with commit 427d80c. At 2,000/s its p99 was 65, 54 and 63 ms, against 28, 27 and 29. In 6 s at 45,000/s it confirmed 12,214, 14,776 and 13,312 a second, against 27,093, 27,875 and 26,192.

## One group, separate machines

`quorate bench --dir`, with 30 million coins, while the hosts were busy. Runs take about 20 s, just after the group's founding. Each table is from other machines.

| two dead | offered | confirmed a second | times 0.2.0 |
|---|---|---|---|
| 0.2.0 | 16,000 | 9,156, 10,196, 9,873 | |
| default | 17,000 | **11,801, 11,593, 12,473** | 1.23 |
| [vector signing](../docs/signing.md#vector-signing) | 29,000 | **23,267, 21,635, 20,800** | 2.25 |

| all up | offered | confirmed a second | times 0.2.0 |
|---|---|---|---|
| 0.2.0 | 21,000 | 13,877, 14,117, 13,280 | |
| default | 23,000 | **16,935, 15,514, 15,867** | 1.17 |
| vector signing at four operators | 30,000 | 21,080, 22,076, 21,420 | 1.56 |
| vector signing at all | 35,000 | **26,006, 24,521, 26,507** | 1.87 |

A signer's memory peaked at 682 MiB. By default the signatures are half of the process. With two dead, the slowest machine sets the rate.

Over ten minutes with all up, a group holds less than those bursts. These are single runs of commit bb4cec6, on two sets of machines. Every request was paid. Memory peaked at 745 MiB, and was not read at 20,000/s.

| p99 in ms, by the load offered | first set | second set |
|---|---|---|
| 0.2.0 | 10,000/s: **973** | 11,500/s: 3,328 |
| default | 13,000/s: **800** | 14,500/s: 2,278 |
| vector signing | 20,000/s: **736**; 24,000/s: 2,509 | 22,000/s: 1,472 |

At 2,000/s these machines gain little, since they have no CPU to spare. The hosts were much slower during the third runs.

| 2,000/s | 0.2.0 | 56fdc9e |
|---|---|---|
| p50 of six runs, ms | 53 to 65 | 49 to 67 |
| their p99, ms | 100 to 136 | 97 to 149 |
| p99 from the death of two | 136, 138, 224 | 131, 117, 1,062 |
| p99 from a freeze of two | 106, 114, 608 | 122, 149, 144 |
| cores in use for each signer, first four runs | 0.38 to 0.41 | 0.35 to 0.38 |

At 8,000/s, about three quarters of what five carry, two die for 40 s and come back:

| p50 / p99, ms | 0.2.0 | 56fdc9e |
|---|---|---|
| before | 165 / 288, 166 / 317, 118 / 227 | 168 / 282, 150 / 256, 152 / 262 |
| two dead | 582 / 1,715, 685 / 1,766, 429 / 1,139 | **275 / 845, 189 / 499, 221 / 429** |
| the 10 s of their return | 2,048 / 2,816, 909 / 1,472, 845 / 1,574 | **221 / 813, 128 / 288, 168 / 506** |
| seconds until both are ready | 14.8, 11.1, 8.7 | 5.4, 4.9, 4.4 |

In three regions with round trips of 80 ms, three signers, the ledger and the client are in one, and two signers in each of the others. These runs have 3 million coins, and each stretch takes 8 s. The p50 is 310 to 362 ms throughout.

| 2,000/s: p99, ms | 0.2.0 | 56fdc9e |
|---|---|---|
| the first stretch, with no fault, six runs | 416 to 717 | 381 to 621 |
| a far region freezes | 698, 742, 762 | 531, 390, 403 |
| it wakes | 512, 394, 512 | 499, 422, 461 |
| two signers beside the client freeze | 1,459, 1,421, 1,318 | 595, 570, 595 |
| they wake | 621, 608, 570 | 634, 672, 646 |

A request that was sent just before a fault counts in the first stretch, though it meets the fault.

[Many quiet groups](../docs/fleet.md#costs-of-sharing-a-process) cost far more than one with their total load.

## Many groups

1,000 separate machines, [placed and loaded as a fleet](../docs/benchmark.md#driving-a-running-cluster), at commit b1ea39e with vector signing: 952 signers in 136 groups, and 28 ledger nodes and 20 load machines with six cores each. The busiest group gets 1.5 times the quietest one's load. Four have 30 million coins, and the others 3 million. The rows are stretches of three runs that followed each other, and all 227 million requests were audited.

| offered a second | stretch | confirmed a second | p99, ms | the worst group's | groups over 1 s |
|---|---|---|---|---|---|
| 1,000,000 | 28 s | 996,684 | 214 | 346 | 0 |
| | two operators lose power, 62 s | **1,000,449** | 266 | **608** | 0 |
| | they return, 30 s | **1,000,908** | 387 | **896** | 0 |
| | the next 10 s | 992,919 | 184 | 512 | 0 |
| 1,500,000 | 25 s | **1,486,440** | 256 | 653 | 0 |
| 2,000,000 | 30 s | 1,731,718 | 2,099 | 6,195 | 5 |

The power went 4 to 9 s into its stretch, and the signers were started again 12 s into theirs. They were ready 3 to 16 s later. The five late groups in the last row are those of one ledger node, whose backlog also lowers the rate. A fleet with default signing was not run at this commit; [the journal](scale.md) has 0.2.0's.

One such ledger node and its five groups ran again at commit fe0bb68, with their share of 2,000,000 a second, which is 73,530. In three runs of 30 s the worst group's p99 was 582, 365 and 410 ms. The whole fleet was not run again.

## The clients

`go run ./scripts/cases/clients FLAGS FORM`, with Python 3.11, 50,000 payees and no deposits. One process makes the calls, and the client checks every receipt. Afterwards the Go client checks each answer and receipt again, and the ledger's total must match. For the first table it was pointed at a group on separate machines, with 3 million coins, near commit abfccf0. The runs are in turn, of 15 s, or 10 s for calls of 500.

`go`, `futures` and `asyncio` offer 2,000 single withdrawals a second whatever becomes of earlier ones, so about 2,000 are in flight. They use `Send`, `submit` from one thread, and a task for each. CPU is the whole process's.

| client | form and flags | a second | p50, ms | p99, ms | CPU each, µs |
|---|---|---|---|---|---|
| Go | `go` | 1,992, 1,996, 1,994 | 44, 40, 58 | 82, 75, 102 | 291, 235, 233 |
| Python | `futures` | 1,989, 1,989, 1,990 | 55, 58, 54 | **102, 106, 102** | 394, 392, 379 |
| Python | `asyncio` | 1,992 | 65 | 179 | 407 |
| Python, in calls of 500 | `-size 500 -rate 10000 futures` | 9,638, 8,799 | 435, 1,843 | 1,203, 3,635 | 108, 119 |

With default settings, the p99 of `futures` is 1.0 to 1.4 times Go's, and that of `asyncio` about twice. The difference is mostly Python's collector, which walks the calls in flight for about 25 ms every second or two. Where the group itself answers in half the time, as on the quiet machine, that weighs more; this client was not run there. Single calls take three quarters of a core. **10,000 a second in calls of 500 takes a whole one**, and these machines fell behind.

On the quiet machine, with `-freeze futures`, which stops one signer after another for a second each, the longest waits were 150, 119 and 137 ms.

In the form `threads`, each thread makes one blocking call after another, so its rate follows the wait. `-client` picks the release. These are runs in turn on the busy machine, of 3 s, or 14 s with `-freeze`.

| flags | figure | 0.2.0's client | this one |
|---|---|---|---|
| `-until received`, 64 threads | a second | 155, 107, 262 | 1,071, 1,372, 2,086 |
| | CPU each, µs | 10,061, 13,172, 7,898 | 556, 538, 310 |
| `-size 500 -threads 8` | CPU each, µs | 324, 268, 293 | 109, 118, 80 |
| `-freeze -until received -threads 4` | longest wait, ms | 1,125: the whole freeze | 138 |

## Age

A new group, beside one that [begins with 500 million ids](../docs/benchmark.md), which is day 3 at 2,000 a second. From then on a new id costs [one read](../docs/treasury.md#old-ids).

These are separate machines with a disk each and 3 million coins, near commit abfccf0: three runs of 13 s in turn. The old group ran with `experiments/variants/old-group-apart.patch`, so that its filters were read past the kernel's cache, as day 100's would be. Its coins and the store's index were in that cache, and its 13 GB of ids were not. It had 8 s of load first.

| | new group | old group |
|---|---|---|
| 2,000/s: p50, ms | 46, 45, 54 | 45, 47, 59 |
| p99, ms | 90, 97, 104 | **89, 86, 99** |
| cores in use at the busiest signer | 0.46, 0.45, 0.45 | 0.48, 0.47, 0.48 |
| a signer's peak memory, MiB | 197, 203, 200 | 678, 679, 681 |
| 22,000/s offered: confirmed a second | 17,069, 17,892, 17,073 | **13,993, 14,565, 12,975** |
| a signer's peak memory, MiB | 484, 472, 440 | 711, 724, 721 |

**At its limit an old group carries 76 to 82% of what a new one does.** It also needs a disk read for each request at every signer.

After a reboot, the first requests wait while the newer filters are read from the disk. With all seven cold at once, the longest wait in those 8 s was 3.7 to 5.7 s.

`scripts/cases/old.py --past-dir past` runs both groups on one machine, where one disk limits all seven signers. There, a killed signer of the old group was `ready` again in 2.4, 1.9 and 1.2 s. [The journal](age.md#on-one-machine) has those runs beside 0.2.0's.

The parts that grow were measured alone, on one core of the busy machine:

```sh
go test ./internal/core/treasury/ids -run - -bench NewID -benchtime 100000x -ids 10300000000
go test ./internal/core/checkpoint -run - -bench OldManifest -benchtime 1x -segments 5500000
```

| | now | 0.2.0 |
|---|---|---|
| Day 60, with 10.3 billion ids: reads for a new id | 1.02 | at least 11 |
| its CPU with 1.9 billion ids, 100 at a time, µs | 11.2, 10.7, 10.5 | |
| Day 100's manifest: heap, MiB | 7, 7, 5 | 382 |
| reading it at a start | 4.8, 5.4, 4.4 ms | 7.2, 7.1, 8.1 s |
| the pause after each 65,536 ids | 0.7, 0.5, 1.7 ms | 1.6, 2.1, 1.9 s |
| serving all of it, which only 0.2.0 asks for | 2.5, 4.3, 3.2 s | about 4 s for each of 137 chunks |

**Day 100 is extrapolated**, since no group of that size was run. Its state takes 2.3 TB.

| | estimate | from |
|---|---|---|
| reads for a new id | 1.03, so the disk needs as many reads a second as there are requests | the runs that there are then |
| memory | As above. The filters' budget is fixed. | |
| restart | As above with the files in the kernel's cache, and a check of 75,000 files' sizes. After a reboot it reads up to 360 MiB of filters, where the group above had about 200. | |
| rate and p99 | As above, unless the store's own index limits it: 3% of new ids read a page through that, and it no longer fits its cache. | not measured |
| writes | 270 bytes and up to 1 µs more for each request, in proportion to the age | writing files of 7 and 22 GB |
| an empty disk | It copies all 2.3 TB, which takes over six hours at 100 MB/s. | |

The ledger node has the same index, with three txids for each request, and asks it only about deposits. So from the first day on a deposit costs one read, and on day 100 a txid costs about 800 bytes of writes more. An old ledger was not run.

## Overload

```sh
make build
go run ./scripts/cases/overload FLAGS CASE
```

Three runs of each in turn, each with its own release's client, and 300,000 equal coins with no deposits. A deadline includes the ledger's 1 s. Signers were made faster between the two columns as well, so the rates are not the gain of shedding alone. [The journal](overload.md) has each change by itself.

Here the seven signers share two cores of the quiet machine, with the three cases side by side. The capacity is what a caller with no deadline got just before.

| | 0.2.0 | commit 5452ff9 |
|---|---|---|
| `--duration 12s --times 2 deadlines`: capacity, a second | 4,989, 6,944, 7,088 | 7,032, 7,418, 8,708 |
| paid a second | 4,849, 5,935, 6,828 | 8,039, 8,710, 9,303 |
| confirmed within 5 s, % of capacity | 64, 48, 58 | **113, 118, 107** |
| p99 of a light load 5 s afterwards, ms | over 3,000 | 57, 36, 38 |
| `--times 5`: capacity, a second | 4,635, 6,777, 6,856 | 6,376, 8,528, 8,835 |
| paid a second | 4,546, 6,992, 7,452 | 8,028, 9,497, 9,159 |
| confirmed within 5 s, % of capacity | 31, 38, 39 | **124, 111, 103** |
| p99 of a light load 5 s afterwards, ms | over 3,900 | 33, 63, 44 |
| longest `Send`, ms | 24, 132, 58 | 20, 10, 11 |

The rates leave out the first 3 s. They pass 100% because the capacity was lower when it was measured; of what was paid, over 98% was in time. 0.2.0 refuses nothing.

`--duration 36s storm` has 10,000 callers that hang up after 2 s. Release 0.2.0 paid 1,344, 907 and 416 of them, and none heard of it. In other runs, commit 427d80c paid all after 16.1, 12.6 and 12.2 s, and **all had heard within 0.1 s of the last payment**.

Refusals were timed at commit 1bea5ee, with the same flags on the busy machine, where the capacity moved by a fifth or more within a run.

| | `--times 2` | `--times 5` |
|---|---|---|
| refused, thousands | 19, 100, 89 | 199, 333, 385 |
| of those, after over 100 ms | **0, 0, 0** | **0, 0, 0** |
| timed out instead | 0, 0, 0 | 372, 0, 1,386 |
| confirmed within 5 s, % of the capacity just before | 160, 80, 89 | 151, 98, 103 |
| the same, % of what was paid | 100, 99, 100 | 100, 97, 98 |

A refusal can still be slow. The client knows no rate until the first half second to a second of an overload has passed, and takes every call meanwhile. At eight times the capacity that is more than can be paid in 5 s, and up to a sixth of a 5 s run's refusals came late, on earlier commits with the same start. On a group with a capacity under 2,200 a second, up to 3% did.

With one core each, on the busy machine:

| | 0.2.0 | commit fb254ea or fe501f7 |
|---|---|---|
| `--cores 7 file`: a million rows with no deadline, a second | 23,450, 25,236, 18,176 | 29,140, 26,104, 28,962 |
| `--cores 7 --rate 40000 --duration 30s groups`: streams opened by 40 groups' clients | 428, 695, 533 | 117, 125, 135 |
| longest time that a payment went unheard, s | 16.5, 12.6, 23.9 | 4.3, 4.4, 5.7 |
| paid in all, thousands | 78, 106, 46 | 208, 209, 136 |

## Beside the reference

The reference is Igra (`wallet/igra` in reshmem/rusty-kaspa, commit ada317e0), which votes on each request. Its path from the signing event to submission ran with seven signers, RocksDB and its own gossip, in one process with a ledger in memory. Release 0.1.0 ran in turn with it on the same five cores, with the same 20 s of one-input payments. Most are single runs.

| coins | offered a second | Igra paid | its p50 / p99 | 0.1.0, which paid all |
|---|---|---|---|---|
| 1,000 | 1 | all | 30 / 115 ms | 20 / 27 ms |
| 1,000 | 10 | 96%, at 4.6 a second | 0.2 / 22 s | 20 / 42 ms |
| 1,000 | 2,000 | none | | 30 / 54 ms |
| 100,000 | 1 | 20 to 24% | 9 / 10 s | 19 / 24 ms |
| 1,000,000 | one request | it | 63 s | 30 ms |

Large pools spend 82% of its CPU on picking coins, and small ones meet its limit on gossip. At one request a second, a tuned Igra took less CPU for a withdrawal: about 130 ms against 220, which includes the audit's reads. [The journal](order-first.md) compares the designs.

## Sizing

Size a group by what five signers carry, and use about 60% of that, which leaves room for a signer's return. The backlog of an outage [drains at capacity less the load](backlog-after-an-outage.md), so at 60% that takes one and a half times as long as the outage. These rows are for separate machines like those above.

| load on one treasury | machines |
|---|---|
| under 50/s | A share of seven one-core hosts. An [idle group](../docs/fleet.md#costs-of-sharing-a-process) costs about 1 MiB. |
| up to 7,000/s | Seven with one core and 4 GiB; two cores for the ledger |
| up to 13,000/s | The same, with vector signing at all seven. At [only four](../docs/signing.md#vector-signing), size it by the row above: two of those may be the ones that fail. |
| more | Several treasuries: with vector signing, 10 machines for each 10,000/s, as in the fleet above |

A signer with more cores carries more: on 0.1.0, three gave 2.2 times the rate of one.

A signer's memory stays under 1 GiB with up to 30 million coins, unless liars [flood it](../docs/protocol.md#floods). For its disk allow 100 bytes a coin, 300 bytes for each request ever made, and 3 GiB for history; that is an estimate from the worst ratio of files to live data. [The ledger's page](../docs/ledger.md#limits) sizes a ledger node.

A signer with an empty disk copies the whole state before it votes. On one-core machines allow 17 s for each GB, or what the link needs and half as much again if that is longer. By extrapolation that is 6 minutes for each day spent at 2,000/s, and 10 hours after a hundred such days.

## Fleets

These are from the page on fleets. For 1,000 hosts and 115 treasuries with 144 million coins, `place` takes 17 s on four cores, and the folder has 0.8 MB in 2,648 files. Opening coins follow from `--seed`, so the charters hold their digests while the folder holds no coins. A signer takes about 11 s to import 30 million coins.

Measured with `quorate fleet up` on one busy 32-core AMD EPYC machine.

| case | result |
|---|---|
| 200 idle groups, `GOMAXPROCS=2` | 2.8% of a core and 180 MiB for each signer process |
| a quiet group alone, with `--signer-cores 1` | p50 23 ms, p99 72 ms |
| beside a group at 1,000 withdrawals a second | p50 33 ms, p99 60 ms |

The waits come from `quorate bench --dir fleet --only quiet`, about 100 requests each. A group that has failed or lost its quorum doesn't stop its neighbours. An overloaded one [takes turns](../docs/fairness.md) with them.

A lone request costs its group [up to ten rounds](../docs/overview.md#one-requests-rounds), which a busy group's requests share. So many quiet groups cost far more than one group with their total load.

These are 20 s runs of `quorate bench --dir fleet --skew 1` in turn, on seven one-core virtual machines on busy hosts, at one withdrawal a second for each group. They didn't carry 100 groups. For hosts like those, give `--busy 40`.

| p99, ms | 0.2.0 | commit 56fdc9e |
|---|---|---|
| 40 groups | 614, 486, 400 | 243, 275, 227 |
| 60 groups | 1,114, 2,586, 2,253 | 845, 2,048, 800 |

While eight or more groups are using a link, it writes only every 4 or 8 ms. Each idle group holds 8 to 12 open files in the signer, and one connection to the ledger node for each of its signers. [Configuration](../docs/configuration.md#connections-and-open-files) has the limit that a process needs.
