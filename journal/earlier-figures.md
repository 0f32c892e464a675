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
