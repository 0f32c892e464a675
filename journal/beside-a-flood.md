# Quiet treasuries beside a flood

**Problem.** With 100 treasuries at 2,000 a second and one that floods, the others' p99 was 0.8 to 1.2 s. The aim is 250 ms.

```sh
scripts/cases/run.py flood
```

The figures are single runs of 6 to 48 s, on cores of their own. The rest of the machine was busy (load average 20 to 80), and like runs differed by up to a factor of two. Only the table of turns compares like with like. Every audit passed.

## The cause

I expected an unfair queue. The signers' stage timers showed none: signing took a quiet request 30 ms. But a round took 45 ms, and a payment needs about ten.

A trace of one signer showed why. Its one core ran signing jobs of 3 to 6 ms, and each step of a round waited for one or two of them. That included each of a block's two fsyncs, which took 5 to 8 ms in place of 0.3. So a sync alone took about 18 ms.

## What was changed

| change, each with those above it | treasuries | quiet p50 / p99, ms | rounds a second |
|---|---|---|---|
| before | 100 | 653 / 1,165; 400 / 832 | 22 |
| Sign in steps of 32 inputs, and offer the core to other threads during a sync | 100 | 186 / 314 | 52 |
| A queue with little to sign goes ahead of the stock | 100 | 200 / 400; 285 / 710 | 50; 35 |
| Count the requests in transit, and take turns at the last of the room | 100 | 128 / 259 | 70 |
| the same, with a cheaper plan and a higher limit by count | 10,000 | 243 / 717 | 42 |
| **Hold a flood to what passes in 100 ms** | 10,000 | **117 / 224; 131 / 285** | 74 |

**So the aim held in one run of two.** The first lasted 15 s, and the second 25 s, with the flood at about 12,000 a second in the first.

The second change shortened the signing stage from about 36 ms to about 20, which the noise hides. The third ran on a quieter machine, so its row overstates it. Steps of 16 were no better than 32. Steps are used only while the group is shared, so one treasury alone pays nothing for them.

## Why the flood must leave slack

With short steps, what was left was the loop: epochs, checkpoints and the collector, in lumps of 10 to 20 ms. Each signer has them at times of its own, so most rounds had a straggler. The benchmark's flood also brings 60,000 deposits a second, which nobody can turn away.

I tried two cures, in turns of 4 s within one run with 10,000 treasuries:

| | quiet p50 / p99, ms | flood, thousands a second |
|---|---|---|
| neither | 294 / 612; 250 / 592; 412 / 731 | 16.2, 16.7, 12.2 |
| wait a quarter as long for stragglers | 251 / 664; 266 / 787 | 18.7, 17.2 |
| **a limit of 150 ms of throughput** | 144 / 249; 178 / 339; 183 / 333 | 11.1, 10.2, 9.0 |
| both | 160 / 366; 164 / 322; 160 / 395 | 9.9, 9.8, 10.1 |

So in a shared group, a requester may have only as many unsubmitted requests as the group pays in 100 ms, and at least 1,000. If it lengthens the rounds, its own rate falls. **That costs the flood a third of its rate**, and reverses [an earlier choice](fair-shares.md#two-designs). A short queue lost then because its length was a constant. This one grows with the rate, and with the time that the quickest rounds and the ledger take, so distance and slow disks don't starve it.

That floor was 2,000 at first. At 13,000 a second it was the floor that bound, and not the 100 ms. With `--flood 20000`, floors of 2,000, 1,400 and 1,000 gave the quietest class a p99 of 250, 230 and 182 ms, while the group paid 13,700, 11,700 and 11,600 a second. Those are single runs. Two more, begun at a load average over 240, gave 2.7 s with 2,000 and 1.9 s with 1,000.

Two later runs with 1,000 gave 320 and 246 ms, so **that gain is not shown**. Once signers attested nothing past their own [brief reports](brief-reports.md), two gave 342 and 435 ms, at a load average of 50. [Later changes](cold-accounts.md#all-together) gave 166 ms.

Batches that span treasuries are exempt. They are the quiet treasuries' own.

## The overshoot

A batch can't be split, so a lane sent one on any credit and repaid it later. All seven signers did that at once, and four rounds passed before the plan showed it. The simulation's test allowed 2,500 unsigned for a limit of 2,000, saw up to 3,732, and passed by sampling one instant.

Signers now count the requests in blocks that are not yet ordered. A large batch must fit the signer's portion of what is left, or all of it in that signer's turn. The test now takes forty samples, whose highest is 2,004.

A liar can fill its blocks with a requester's old batches, and so use up that room. Small batches don't depend on it, and a large one goes anyway [after a second](replays-in-transit.md).

**Tests.** `TestUrgentJobsGoBetweenTheStepsOfAnother`, `TestAQuietOwnerDoesNotWaitBehindTheStock`, `TestAFloodBesideOthersHasAShortQueueUnlessDistanceNeedsALongOne`, `TestABatchThatIsAlwaysTooLargeGoesInTheEnd`.
