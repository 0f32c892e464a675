# Many groups in one process

Figures in the first three parts are from one 32-core AMD EPYC machine that was busy with other work (load average 15 to 100), in single runs. Trust the comparisons more than the values.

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

`GOGC` of about 400 under a memory limit, and at least two threads, were chosen by reasoning and not compared with the defaults here. Under the flood above, signers peaked at 725 MiB against the 900 MiB setting.

## Many groups at one request a second

**The aim** was 200 on seven one-core hosts, with a p99 under 250 ms. It was missed. These figures are from seven one-core virtual machines, whose speed drifted twofold (`round-cost.md`), in runs of 15 to 60 s.

A lone request takes about eight rounds, so 200 groups need 1,600 a second. With everything that a request brings, a round cost the process 0.35 ms on a machine in a quick spell and 0.8 ms in a slow one, and the kernel half as much again.

| groups | machines | machine busy, % | p50 / p99, ms |
|---|---|---|---|
| 60, for 20 s, two runs | slow | 52 to 79 | 71 / 192, 70 / 158 |
| 60, for 60 s, two runs | slow | 52 to 75 | 65 / 179*, 73 / 595 |
| 100 with 80 requests a second, for 40 s | slow | 68 to 88 | 442 / 3,789 |
| 100, for 15 s | mostly quick | 47 to 86 | 63 / 429*, and 128 without the first second |
| 100, for 60 s, four runs | slower each time | 47 to 88 | 64 / 723*, 79 / 960*, 310 / 3,482*, not carried |
| 150 and 200 | any | 74 or more | not carried* |
| 200, pinned on one busy machine | | 89 | 371 / 3,021* |

Runs marked * had a slow first second. I blamed cold caches and the ledger. The cause was the leisure, which took a second to notice the load, while every deposit ran rounds of its own. Counting rounds over 100 ms took that second's p99 from 727, 746 and 740 ms to 222, 254 and 266.

In one traced run at 100 groups, the worst later spike fell where all signers collected garbage, which takes 200 to 700 ms with that heap. The 595 comes from one spell of three seconds, which I didn't trace.

### It collapsed before it was full
At first a process that fell behind never came back, even at half the load. Counts of each kind of message showed three causes.

| cause | seen | now |
|---|---|---|
| Blocks that lay unread in a socket were taken for lost, and fetched again from each peer in turn. | Up to 36,000 second copies a second at the slowest host, each checked, and no round of its own | Fetches and probes wait for as long as the links' readers have gone without running dry, 2 s at most. Second copies were then mostly under a tenth of all blocks, and at worst 40%. |
| The client probed each slower signer twice a second, and a probe is a read that takes rounds. | Reads made over half of all rounds. | A probe for every 32 calls. Reads make a twentieth. |
| Each group kept 320 rounds of blocks. | About 2 MB of live heap for each group after 150 rounds, and a collector that ran a tenth of the time | Blocks go 16 epochs after every peer is past them, and after 80 in any case. At 100 groups the heap levels off at 185 MB. |

Past its capacity a process still does worse than it need: late answers make clients move their streams and look requests up, and those reads take rounds.

### Sharing a write
100 groups, on the quickest machine:

| design | machine, % | process, % | packets a second | p50, ms |
|---|---|---|---|---|
| every message at once | 72 | 38 | 5,300 | 134 |
| **a crowded link rests 8 ms between writes** | 49 | 31 | 1,650 | 63 |
| each group's loop turns only every 8 ms (`loops-on-a-beat.patch`) | 56 | 32 | 2,500 | 104 |

I expected the beat to win, since it takes a round's turns of the loop from eight to three. But a turn with nothing to do is cheap, and on a beat every step waits, not only a message. Resting between reads as well (`readers-rest.patch`) saved about 5% of the process at 60 groups and added 13 ms to the p50. Both patches are in `experiments/variants`, and apply to commit b6a86e2.

### Sharing a sync or a signature
A journal for all groups would make their syncs almost free (`round-cost.md`). It would also mean that a group's folder no longer holds all that the group has promised. As an upper bound I turned the logs' syncs off, and 200 groups were still not carried, so I didn't build it.

One signature over many groups' blocks would spare most checks, but receipts are made of those signatures, so every client would have to change. It was not built either. What is left is spread out. At 60 groups, of the 44% of a core that the process took:

| | % of the core |
|---|---|
| Ed25519 checks; making and signing blocks | 7.6; 3.2 |
| decoding blocks, taking them into the order, and deciding | 6 |
| the log, with 5 more in the kernel's workers | 4.2 |
| planning, forecasts and flushing the state | 4.6 |
| the rest of the loop's turns | 7 |
| links, the API, the ledger and the runtime | 11 |

Both together would take off about a third, and the slow machines need two thirds.

## Where the rounds come from
With the fast commit, on machines that were slower than those above: 0.2.0 had a p99 of 685 ms at 40 groups, and didn't carry 60. Each block was counted by the first reason that its signer had for it, while the settings switched every 2.5 s (`pace-and-tail.md`). The benchmark's 50 status reads a second outnumber the 40 requests.

| blocks a second, for | as it is | four times the leisure | that, and no status reads |
|---|---|---|---|
| a request that is not ordered yet | 147 | 155 | 125 |
| a read, with its gate | 114 | 136 | 49 |
| an epoch's attestations | 23 | 23 | 32 |
| a confirmation's | 19 | 19 | 31 |
| leisure, or joining a peer's round | 101 | 55 | 64 |
| all | 405 | 393 | 306 |
| cores | 0.52 | 0.52 | 0.45 |

- A quarter of the epochs took four rounds or more, because a full host is late at random. So a request took 3.7 rounds to order, and the fast commit was rare. Four times the linger cut the rounds to 250 and the CPU by a tenth, but the waits rose, and so did the probes, from 300 messages a second to 700.
- Confirmations outside rounds, which took a lone request from 12 rounds to 4 in a prototype, could save at most the 19 and some of the 101 here. They were not built.
- The largest avoidable part is reads. A read could ask five signers for their latest round and mark, in one round trip with no signature or sync, and wait until it has planned that far. That changes the proof of promise 4, and was [built later](read-index.md).

So 100 groups are missed, and nothing here was kept.

## Quiet groups on small machines

Idle groups are cheap. With `quorate fleet up` and `GOMAXPROCS=2` on a busy 32-core AMD EPYC, 200 took 2.8% of a core and 180 MiB in each signer process. Each also holds [open files](../docs/configuration.md#connections-and-open-files).

Quiet groups cost far more than one group with their total load, since a lone request takes [up to ten rounds](../docs/overview.md#one-requests-rounds). These are 20 s runs of `quorate bench --dir fleet --skew 1` at commit 56fdc9e, on seven one-core virtual machines:

| groups, at one withdrawal a second each | p99, ms |
|---|---|
| 40 | 243, 275, 227 |
| 60 | 845, 2,048, 800 |

They didn't carry 100 groups. For hosts like those, give `--busy 40`.
