# Earlier figures

These stood in `docs/performance.md` in release 0.2.0, which also has the plot of rate against machines. In them "now" means 0.2.0.

## One group, one machine

Quiet machine, three runs of each in turn, each with its own release's ledger and client. About 1 ms of the gain is the ledger's, which syncs a block during its delay.

| | 0.1.0 | commit b4c0866 |
|---|---|---|
| 100/s: p50, ms | 21.5, 19.9, 19.7 | 18.9, 18.9, 18.7 |
| p99, ms | 32.3, 25.1, 25.3 | 23.5, 24.5, 23.3 |
| cores in use for each signer | 0.44, 0.40, 0.40 | 0.25, 0.25, 0.25 |
| 2,000/s: p50, ms | 28.3, 25.1, 25.1 | 22.5, 23.1, 23.1 |
| p99, ms | 56.7, 45.1, 44.3 | **32.7, 34.7, 33.1** |
| cores in use for each signer | 0.59, 0.57, 0.57 | 0.41, 0.42, 0.43 |
| a signer's peak memory, MiB | 124, 121, 124 | 163, 157, 169 |
| bytes that it writes for each request | | 1,494, 1,480, 1,491 |
| 45,000/s offered: confirmed a second | 14,204, 16,638, 16,773 | **24,436, 24,017, 25,903** |
| a signer's peak memory, MiB | 744, 754, 754 | 532, 552, 575 |
| bytes that it writes for each request | | 611, 600, 604 |

About half of a full core goes to ECDSA.

## One group, separate machines

`quorate bench --dir`, while the hosts were busy. Three runs of each in turn, of 18 or 20 s, each just after the group's founding. The first two rows are from commit 6570765, and the others from 41a00ac.

| | 0.1.0 | now |
|---|---|---|
| 2,000/s, 30 million coins: p50, ms | 63, 74, 78 | 57, 48, 55 |
| p99, ms | 115, 126, 136 | 104, 93, 99 |
| 2,000/s, a million coins, two killed for 7 s: p99 of the whole run, ms | 123, 122, 120 | 98, 85, 98 |
| the same, frozen | 146, 136, 171 | 98, 94, 118 |
| 15,000/s offered, a million coins: confirmed a second | 12,358, 13,180, 12,274 | 14,625, 14,280, 14,896 |
| p99, ms | 4,813, 3,251, 5,683 | 819, 1,536, 1,050 |

Single runs at earlier commits, with no ledger delay, show the spread. With quiet hosts and 30 million coins, 2,000/s had a p99 of 36 ms, and 20,000/s one of 288 ms over 40 s. With busy hosts, 20,000/s offered for seven minutes was not held: 17,304/s, in at most 715 MiB. [The journal](regions.md) has single runs across three regions with 80 ms round trips: a p99 of 336 ms, and 339 to 378 with two dead.

Seven such machines serve about 60 groups at one withdrawal a second each. Four runs had a p99 of 158, 179, 192 and 595 ms. They don't carry 200.

## Many groups

Release 0.1.0 on separate machines, [placed and loaded as a fleet](../docs/benchmark.md#driving-a-running-cluster). Each group has seven signers and a two-core ledger node, and shares a two-core load machine with about two others. The busiest group gets twice the quietest one's load. One group has 30 million coins, and the others a million. Every request is audited. The 250-machine rows are from commit 6a94ef7, and the 535-machine rows from 77b2332, or ac9e8c9 for signers that had been restarted.

| machines | groups | stretch | confirmed a second | p99 of the worst group, ms | inputs |
|---|---|---|---|---|---|
| 535 | 64 | 40 s | **495,080** | 640 | 1.05 |
| 535 | 64 | 35 s | 350,611 | 256 | 1.01 |
| 535 | 64 | then two whole operators lose power, and return | 351,722 and 349,317 | 448 and 576; longest pause 220 | 1.01 |
| 250 | 30 | 39 s | 164,194 | 544 | 1.08 |
| 250 | 30 | later, one ledger node loses power and one group its quorum | 163,353 | 391 among the other 28 | 1.08 |
| 250 | 30 | 40 s | 207,092 | 3,328; one group over 1 s | 1.09 |
| 250 | 30 | 40 s | 245,176 | 2,637; six groups over 1 s | 1.10 |

535 machines is the largest size that was run. At the same load for each group, they confirm 655 a second for each machine, and 250 machines confirm 657. At 535's best rate, 1,000 machines would confirm about 925,000 a second; that is an estimate.

| role, at 164,000/s | cores in use for each process | withdrawals a second for each core in use |
|---|---|---|
| signer | 0.53 | about 1,500, counting all seven |
| ledger | 0.76 | about 7,500 |
| load | 0.56 | about 29,000 |

The tunnels take up to a quarter of a core more. Signers fill first.

## Between 0.2.0 and the next release

These stood in `docs/performance.md` at commit 427d80c. Each names the commit that it is from. Several cases were measured only here, on 0.1.0 or 0.2.0.

### One group, one machine

```sh
bin/quorate bench --signer-cores 1 --rate 2000 --duration 12s --coins 1000000 --answers=false
```

Quiet machine, without AVX-512. Three runs of each in turn, each with its own release's ledger and client.

| | 0.2.0 | commit 35e9c75 |
|---|---|---|
| 2,000/s: p50, ms | 22.7, 23.1, 22.7 | 22.3, 22.5, 22.7 |
| p99, ms | 33.9, 34.3, 35.5 | **31.9, 33.1, 32.3** |
| cores in use for each signer | 0.41, 0.43, 0.41 | 0.39, 0.41, 0.42 |
| a signer's peak memory, MiB | 164, 161, 159 | 182, 188, 171 |
| bytes that it writes for each request | 1,494, 1,477, 1,482 | 1,500, 1,502, 1,504 |
| 45,000/s offered: confirmed a second | 23,056, 25,652, 24,607 | **30,043, 29,948, 29,140** |
| a signer's peak memory, MiB | 556, 540, 522 | 545, 575, 545 |
| bytes that it writes for each request | 608, 605, 604 | 575, 576, 573 |

With `--vector-signing --rate 75000`, on a quiet machine with AVX-512 IFMA, commit 4c7b7e0 confirmed **47,378, 52,098 and 51,524** a second. In turn with it, 0.2.0 confirmed 24,952, 23,903 and 23,269 of 45,000.

[Shared transactions](../docs/treasury.md#shared-transactions) need far fewer signatures. On 0.2.0, with `--rate 100000 --share-up-to 100` and 10 or 30 million coins, runs of 10 to 15 s on the busy machine confirmed 97,300 to 98,900 a second with a p99 of 301 to 659 ms. When it was busier still, they confirmed 64,700 to 83,200.

The rest of this section was measured on 0.1.0.

| case | machine | result |
|---|---|---|
| 2,000/s, 30 million coins, just after their import | quiet | p50 31, p99 65 ms |
| 16,000/s, 3 million coins, three runs | quiet | p99 2,458, 787 and 602 ms |
| 16,000/s, 30 million coins | quiet | not held: 13,787/s |
| **ten minutes at 12,000/s, 30 million coins** | busy | p50 256, p99 602 ms; 921 MiB. No higher rate was tried for that long. |
| three cores a signer, 32,000/s, three runs | quiet | held, p99 253, 378 and 304 ms |
| three cores a signer, 45,000/s offered | quiet | 36,682 and 36,956/s, or 2.2 times one core. Four cores are not measured. |

![Wait against load](wait-load.svg)

Each point is one 12 s run with 3 million coins on the busy machine, which flatters the highest rates.

### Faults and hard cases

`scripts/cases/run.py CASE`, at 2,000/s with a million coins, on the quiet machine with three cases side by side. These are three runs of each in turn, beside an import of 30 million coins. That took the p99 without faults to between 80 and 320 ms.

| case | 0.1.0 | commit b5ccc18 |
|---|---|---|
| `two-down`: two killed, or frozen; longest pause, ms | 63, 86, 74 | 66, 108, 58 |
| `cuts`: six one-way cuts; p99, ms | 166, 365, 147 | 86, 82, 114 |
| `far-cuts`: six such cuts, and 40 ms on every link; p99, ms | 3,251, 2,330, 2,509 | 845, 832, 858 |
| `five-left`: two lag, two die and one loses its disk; longest pause, s | until a sixth returns | 1.0, 0.9, 1.0 |
| `ledger-outage`: 2 s; longest wait, s | 3.3, 3.3, 3.4 | 3.2, 3.3, 3.2 |
| `burst`: 200,000 at once; longest wait, s | 13.3, 14.8, 11.8 | 11.2, 13.2, 11.8 |
| `overload --rate 34000 --duration 20s`: confirmed a second | 9,046, 15,342, 15,538 | 14,844, 17,330, 15,651 |
| the same: peak memory, MiB | 755, 754, 758 | 754, 754, 749 |

Signers that come back, by `scripts/cases/comeback.py` on one machine, and by hand on separate ones:

| seconds until the last is back | 0.2.0 | now | the group's p50 meanwhile, now |
|---|---|---|---|
| one quiet machine: two missed 50 s at 12,000/s, 3 million coins (commit cf63594) | 3.8, 4.7, 4.9 | 2.8, 2.6, 2.8 | 0.9 to 1.1 times |
| separate: two missed 40 s at 7,000/s, 30 million coins (35e9c75) | 9.4 | 4.3 | 0.8 times |
| the same at 13,500/s, with vector signing | | 5.2, 5.3, 4.9 | 1.0, 1.0 and 1.4 times |
| separate: an empty disk at 2,000/s, a folder of about 1.1 GB (c5dbf77) | 30.8 | 18.1 | the p99 was unchanged |

The rest of this section was measured only on 0.1.0, at commit 7202f01.

| case | result |
|---|---|
| `two-slow`: two 200 ms slow | p99 72 and 56 ms |
| `backlog`: a 4-3 split of 100 s | payments resume within 0.74 s; the 200,000 are paid in about 15 s |
| `in-flight`: a ledger delay of 100 s | p99 47 ms against 44; the same CPU, and 2% more traffic |
| `unbatched`: a signed call for each request | p99 56 ms |

![Wait through failures](wait-failure.svg)

| for each request | |
|---|---|
| sent by a signer at 2,000/s | 782 bytes; 972 at the busiest, and 1,154 there when unbatched |
| sent by a signer at capacity | 380 bytes; at most 460 |
| kept for good | 210 to 243 bytes, besides at most 768 MiB of history |

Reads, by `scripts/cases/reads.sh` on the busy machine, near commit 1eae5ca:

| | 10,000 requests | a million |
|---|---|---|
| start the cluster | 0.2 s | 0.3 s |
| status of 1,000 ids | 0.04 s | 0.14 s |
| list all | 0.2 s | 21 s |
| all events | 0.3 s | 34 s |
| `quorate audit` | 0.4 s | 7.6 s |

The cost of 50 million past ids is measured only for [the plan alone](plan-measurements.md#speed), where it adds 6 µs a request.

### One group, separate machines

`quorate bench --dir`, with 30 million coins, while the hosts were busy. Three runs of each in turn, of 20 to 30 s, each just after the group's founding, at commit 35e9c75. Each table is from other machines.

| two dead | offered | confirmed a second | times 0.2.0 |
|---|---|---|---|
| 0.2.0 | 15,000 | 10,742, 9,253, 10,905 | |
| default | 15,000 | **11,219, 11,963, 13,247** | 1.2 |
| [vector signing](../docs/signing.md#vector-signing) | 27,000 | **21,471, 22,429, 24,435** | 2.2 |

| all up | offered | confirmed a second | times 0.2.0 |
|---|---|---|---|
| 0.2.0 | 20,000 | 12,299, 13,955, 14,350 | |
| default | 20,000 | **14,002, 15,358, 16,253** | 1.1 |
| vector signing at four operators | 27,000 | 21,044, 19,606, 22,032 | 1.5 |
| vector signing at all | 33,000 | **22,379, 23,383, 23,761** | 1.7 |

With vector signing, five carry about as much as seven, because the rest of the work is the same at every signer. A signer's memory peaked at 670 MiB.

Over ten minutes with all up, a group holds less than those bursts. These are single runs, with no 0.2.0 beside them. Every request was paid.

| offered a second | signing | commit | p99, ms | a signer's peak memory, MiB |
|---|---|---|---|---|
| 12,000 | default | 4c7b7e0 | **570** | 584 |
| 14,000 | default | 35e9c75 | 5,100 | 636 |
| 20,000 | vector | 4c7b7e0 | **800** | 727 |
| 24,000 | vector | 35e9c75 | 11,900 | 780 |

| 2,000/s | 0.2.0 | default |
|---|---|---|
| p50, ms | 60, 59, 61 | 60, 54, 51 |
| p99, ms | 114, 112, 120 | **114, 99, 97** |
| p99 from the death of two | 166, 138, 166 | 171, 136, 123 |
| p99 from a freeze of two | 208, 120, 109 | 194, 181, 130 |
| cores in use for each signer | 0.40, 0.41, 0.41 | 0.42, 0.39, 0.40 |

In three regions with round trips of 80 ms, three signers, the ledger and the client are in one, and two signers in each of the others. These runs have 3 million coins, and a freeze lasts 8 s.

| 2,000/s: p99, ms | 0.2.0 | default |
|---|---|---|
| no fault, six runs | 378 to 512 | **365 to 390** |
| a far region freezes | 717, 678, 787 | 387, 429, 557 |
| two signers beside the client freeze | 1,434, 1,920, 1,126 | 595, 659, 557 |
| the 8 s after those two wake | 614, 614, 570 | 717, 973, 608 |

[Many quiet groups](../docs/fleet.md#costs-of-sharing-a-process) cost far more than one with their total load.

## One machine, at 56fdc9e

Quiet, without AVX-512, in runs of 10 or 12 s.

| load | figure | 0.2.0 | 56fdc9e |
|---|---|---|---|
| 2,000/s | p50, ms | 24, 22, 23 | 16, 14, 15 |
| | p99, ms | 37, 32, 34 | **27, 24, 25** |
| | cores | 0.45, 0.39, 0.40 | 0.56, 0.56, 0.56 |
| | a signer's peak memory, MiB | 154, 156, 161 | 204, 221, 210 |
| | bytes that it writes for each request | 1,480, 1,492, 1,484 | 2,264, 2,505, 2,359 |
| 45,000/s offered | confirmed a second | 21,927, 25,169, 26,216 | **29,783, 32,132, 29,437** |
| | peak memory, MiB | 528, 517, 557 | 543, 562, 554 |
| | bytes written for each request | 601, 587, 595 | 555, 551, 554 |

## Figures that the manual gave at 5471245e

### One group, one machine

```sh
bin/quorate bench --signer-cores 1 --answers=false --duration 25s --rate 2000 --coins 300000
bin/quorate bench --signer-cores 1 --answers=false --duration 25s --rate 38000 --coins 2000000
```

Quiet machine, with the two programs in turn.

| load | figure | 0.4.0 | 0aeccd0d |
|---|---|---|---|
| 2,000/s | p50, ms | 24, 18, 18 | 23, 21, 19 |
| | p99, ms | 48, 30, 32 | **40, 38, 35** |
| | cores in use at the busiest signer | 0.52, 0.53, 0.53 | 0.60, 0.59, 0.61 |
| | a signer's peak memory, MiB | 290, 288, 289 | 301, 311, 308 |
| | bytes that it writes for each request | 3,697, 4,623, 4,537 | 3,625, 3,856, 4,185 |
| 38,000/s offered | confirmed a second | 21,834, 26,980, 28,618 | **27,318, 33,651, 32,597** |
| | peak memory, MiB | 570, 604, 605 | 658, 679, 680 |
| | bytes written for each request | 869, 846, 843 | 733, 716, 718 |

That is about 1.2 times the rate, and the aim is 1.5.

| other flags, in shorter runs | commit | result |
|---|---|---|
| `--rate 100` | 56fdc9e | p99 of 16, 15, 15 ms |
| `--rate 8000` | 56fdc9e | p99 of 58, 50, 58 ms |
| the same, with `--faults` that kill two | 56fdc9e | p99 of 92, 87, 94 ms |
| `--vector-signing --rate 75000`, with AVX-512 IFMA | 4c7b7e0 | 47,378, 52,098, 51,524 a second |
| `--vector-signing --rate 70000`, 25 s, probably with only AVX2 | af46b3bc | 45,745, 45,284, 38,783 a second: 1.6 to 1.8 times 0.4.0 |

### Many treasuries

```sh
bin/quorate bench --signer-cores 1 --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 --addresses 1000000
```

Quiet machine, at af46b3bc, with 2,000/s for 25 s and 3 million coins. A signer took at most 735 MiB.

| p99, ms | busiest 10 | next 90 | next 900 | the rest | aim |
|---|---|---|---|---|---|
| all up | 78, 87, 136 | 76, 93, 136 | 84, 95, 136 | 78, 93, 134 | 100; missed once |
| the 10 s after two are killed | 92, 90, 106 | 95, 90, 107 | 91, 86, 107 | 90, 86, 107 | 250 |
| `--flood 20000`, without the flooding one | 186, 272, 259 | 184, 269, 262 | 189, 262, 259 | 190, 266, 262 | 250; missed twice |

One run of 0aeccd0d had `--total-coins 30000000 --addresses 10000000`. Its classes had a p99 of 92 to 95 ms, and 95 to 97 with two killed. A signer took 768 MiB.

At full load the group confirms about half of one treasury's rate, and the aim is 70%: 11,280, 13,894 and 13,475 a second at ea04453d. On the busy machine, more load lowered that by a fifth.

### One group, separate machines

`quorate bench --dir`, with 30 million coins, at commit 56fdc9e, in runs of about 20 s:

| signing | signers up | offered a second | confirmed a second |
|---|---|---|---|
| default | 7 | 23,000 | 16,935, 15,514, 15,867 |
| default | 5 | 17,000 | 11,801, 11,593, 12,473 |
| [vector](../docs/signing.md#vector-signing) | 7 | 35,000 | 26,006, 24,521, 26,507 |
| vector | 5 | 29,000 | 23,267, 21,635, 20,800 |

Over ten minutes a group holds less. With default signing at commit bb4cec6, the p99 was 800 ms at 13,000/s, and on other machines 2,278 ms at 14,500/s.

Across three regions with round trips of 80 ms, 56fdc9e had a p99 of 381 to 621 ms at 2,000/s, in six runs with 3 million coins.

### Age

`quorate bench --past-ids 500000000` makes a group as old as day 3 at 2,000/s. These runs are on separate machines near commit abfccf0, with `experiments/variants/old-group-apart.patch`.

| | new group | old group |
|---|---|---|
| 2,000/s: p99, ms | 90, 97, 104 | 89, 86, 99 |
| a signer's peak memory, MiB | 197, 203, 200 | 678, 679, 681 |
| 22,000/s offered: confirmed a second | 17,069, 17,892, 17,073 | 13,993, 14,565, 12,975 |

An old group needs a disk read for each request at every signer. By extrapolation, day 100's state takes 2.3 TB. No group of that size was run, nor an old ledger.
