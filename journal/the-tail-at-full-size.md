# The tail at full size, against release 0.7.0

**The problem.** In calm seconds the group was within twice its limits. But at 30 million coins five signers fell behind for minutes, a crash stopped payments for 14 s, and stalled links and backlogs had long tails. This entry has the measurements of all the changes together. What each gains by itself is in [even upkeep](even-upkeep.md), [a crash under load](a-crash-under-load.md), [restarts in turn](restarts-in-turn.md), [stalled links](stalled-links.md), [backlogs](a-backlog-goes-oldest-first.md), [the plan](the-plan-at-full-load.md) and [signing](around-the-signature.md). [Separate machines](full-size-on-separate-machines.md) have their own entry, and [the manual](../docs/performance.md) has the commands.

## Short cases, in turn

These are three pairs of 8c0cb01c and 52feaee9, on a virtual machine with 32 AMD EPYC vCPUs. Three cases ran side by side, and all 54 audits passed. The host was contended during the release's first run. The last four rows have 3 million coins and the new client with both programs, since only the new benchmark has their faults.

| case | 0.7.0 | now | ratio of the medians | required; goal |
|---|---|---|---|---|
| five signers' rate, at 30 million coins | 13,562; 12,563; 13,688 | 14,167; 16,400; 15,803 | 1.17 | 1.1; **1.5** |
| with worn pools | 9,711; 9,159; 9,776 | 10,795; 11,448; 11,038 | 1.14 | |
| 200,000 cleared across regions, s | 16.0, 18.2, 17.6 | 15.6, 15.5, 15.1 | 0.88 | 0.9; **0.6** |
| meanwhile, a bystander's longest wait, s | 2.0, 2.1, 8.8 | 1.4, 1.7, 1.7 | | 2 s in every run; **1 s** |
| p99 at 2,000 a second at one site, ms | 171, 71, 65 | 66, 60, 62 | 0.88 | at most 1.05 |
| across four sites | 576, 442, 749 | 576, 429, 435 | 0.76 | at most 1.05 |
| `rolling`, s | 7.0, 1.4, 1.8 | 0.99, 0.99, 0.96 | 0.54 | 5 s; 1.5 s |
| `stalls`, ms | 742, 666, 550 | 563, 570, 429 | 0.85 | **0.8**; 650 ms |
| `stalls-often` | 845, 794, 909 | 717, 429, 550 | 0.65 | 0.8; 650 ms |
| `one-way` | 550, 672, 710 | 717, 422, 1,024 | 1.07 | **0.8**; **650 ms** |

Bold aims are missed. What the last three rows gained came mostly from detours, which were [taken out again](detours-filled-the-line.md). The other runs across regions had them too. Some doubts remain:

- **The backlog's ratio is within the noise of its aim.** On another such machine the release took 14.4, 15.0 and 15.1 s, and two pairs on a busy one [showed no gain](a-backlog-goes-oldest-first.md). One bystander there waited 2.3 s.
- **`rolling` is milder than the case that gave 27 s,** whose workload we don't have. It was not run at 30 million coins.
- **Two bad seconds decide a short run's p99.** Three more pairs of `one-way`, on an Intel machine with seeds 1 to 3, gave 717, 736 and 742 ms for the release, and 435, 442 and 845 now. In the last, no second with a cut passed 490 ms. Its slow seconds were the first two, and the two after the last links healed. That was not traced.

Before any of these changes, 7dde61c9 was level with the release in rate (14,348, 14,286 and 14,614 against 14,030, 14,594 and 14,676) and in the p99 at one site. It took 8% longer to clear the backlog.

## Ten minutes at 10,000 a second

Two signers die at the start, and return at 480 s. All runs have 30 million coins, with the data in memory, and all that ended passed their audits. This is every such run.

| program | machine | p99, s | when it fell behind |
|---|---|---|---|
| 0.7.0 | EPYC | 23.3 | At the start, from 135 to 210 s, and from the return on |
| f5878d41, midway | EPYC, on a contended host | 13.3 | From 45 to 120 s, when checkpoints had doubled the compactions. Not at the return. |
| 7d9d975e | EPYC | **92.6** | From 315 s in fits, and from 435 s until the end, so before the return |
| 0e9be36d | Intel, beside other work | none | Up to 7 s of work waited. The run was killed at the return, for lack of memory. |
| 57420596 | Intel, beside less work | 0.93 | Never: no second's p99 passed 1.4 s |
| 57420596 | EPYC, in turn with the next two | **15.6** | In the first minute, and at 210 s, when the host took 9% of a core |
| 0.7.0 | the same | 206 | From 210 s on, when its cores slowed by a third |
| 57420596 | the same | 1.7 | Once, for 7 s, near the end of the return |

**The required 3 s held in two of four finished runs of the last code, so it is missed.** The last three runs are not like for like: a fixed loop took from 2.8 to 4.5 ms on the signers' cores. From about 220 s on, each also shared its host with a run of crashes. In those, the release paused for 4.9, 3.4 and 6.1 s, and its longest waits were 10.6, 9.6 and 9.6 s. The new code paused for 1.5, 2.5, 2.4, 3.2, 3.2 and 3.1 s, and its longest waits were 5.0 to 6.4 s.

**A fall at the start is the signer's own, and untraced.** In the run of 15.6 s, only 2,100 a second were paid in the first 15 s, with an ordinary speed of the cores. One core was full, and a signer held 2.1 GB. The run of 92.6 s and the release's first run fell there too. It comes just after 30 million deposits and the death of two signers.

**Quiet treasuries did worse than with the release once the group was behind.** Their p99 was 91.8 and 12.7 s in the two bad runs, and 2.5 s in the release's run of 206 s. The falls differed, so that proves no cause. But [the backlog now goes oldest first](a-backlog-goes-oldest-first.md), which is the first thing to rule out.

**The run of 92.6 s is not explained.** Its fall began in the same 15 s as the host began to take 2 to 3% of the cores. A signer reached 2,680 MiB. That run had no profile, so I can't tell a slower host from a fault of the signer's.

In the killed run, a signature took the library from 24 to 46 µs as the machine's other work came and went. Nothing waited below 33 µs, and the backlog came and went with the slower spells. No kind of upkeep passed 6% of any core.

## Where the time goes

These are percent of a core, as the mean of the five signers, by `perf` over the whole run. "Before" is 7dde61c9 in [a run of 280 s](even-upkeep.md#where-the-time-goes), and "after" is the run of 0.93 s above. The two sorted their samples a little differently.

| | before, five | before, in the return | after, five | after, in the return |
|---|---|---|---|---|
| confirmed a second | 9,948 | 8,956 | 9,997 | 10,018 |
| typical wait, and slowest 1%, s | 0.28, 2.8 | 1.6, 51.6 | 0.27, 0.97 | 0.13, 0.77 |
| signatures, nonces and markers; afterwards with the cosigner | 40.1 | 38.6 | 42.9 | 33.0 |
| the plan | 17.5 | 19.8 | 17.7 | 16.5 |
| the loop, links, the API and the rest | 17.0 | 18.8 | 15.3 | 17.3 |
| checkpoints, and reading the store | 5.4 | 6.7 | 6.4 | 6.8 |
| reclaiming and compacting | 3.5 | 3.9 | 3.9 | 5.5 |
| the backup | 4.6 | 4.0 | 3.5 | 4.6 |
| collecting garbage | 1.5 | 2.9 | 1.6 | 2.0 |
| serving the two | | 3.2 | | 1.0 |
| idle | 10.3 | 2.2 | 8.3 | 12.6 |

Midway through that run, the signers' gauges had 0.10 s for ordering, 0.13 for voting, 0.34 for signing and 0.12 for confirming. The five were within 6 ms of each other in every stage, since each needs all.

**The limit.** A signature took the library 35 µs in the mean, so it alone would allow 28,000 a second (computed). A request took 92 µs, or 2.6 times that, of which short rounds use what is spare. In overload a request takes about 2.4 times the library's part. The floor of a wait at one site is about 15 ms, and the rest is queues for a nearly full core.

## What stands in the way

- **Five signers have no spare.** Each must plan and sign everything, so the group goes at the pace of its slowest core, and these machines' cores slow by half for minutes. Even upkeep removes the signer's own share of that, and nothing removes the host's. A second core does: see [separate machines](full-size-on-separate-machines.md).
- **The library is two fifths of a request,** and no other function has over a few percent. So 1.5 times the rate, and 0.6 of the time to clear a backlog, are out of reach with default signing.
- **After a crash, the protocol needs about 1.3 s,** a start computes for 0.7 s more, and the oldest requests wait behind new work.
- **Admission and the ledger's feed go by the round.** Where rounds take 200 ms, five signers have taken only 6,300 a second with idle cores. A larger report would not be accepted by older programs, so it needs a rule of the plan. It was not tried.

## After the detours were taken out

Three pairs in turn on one idle host, 8c0cb01c against 3fd308c1, with 3 million coins. The three cases ran side by side on ten cores each, and every audit passed.

| case | release 0.7.0 | now | ratio of the medians |
|---|---|---|---|
| five signers' rate, offered 26,000 a second for 20 s | 13,068; 14,142; 14,070 | 15,854; 16,338; 15,756 | 1.13 |
| p99 at 2,000 a second across four sites, ms | 442, 442, 557 | 448, 506, 435 | 1.01 |
| time to clear 200,000, s | 18.3, 17.1, 15.4 | 14.7, 13.9, 16.9 | 0.86 |
| meanwhile, the longest wait of a treasury with no backlog, s | 2.1, 2.1, 1.8 | 1.3, 1.5, 1.3 | 0.64 |

The gain on links that stall or fail one way went with the detours, so that aim is missed in all three cases.
