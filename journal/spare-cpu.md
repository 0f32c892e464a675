# Spending spare CPU on the wait

**Problem.** On one quiet machine at 2,000 a second the p99 was 32 ms, with signers 40% busy. The aim was half of 0.2.0's p99 at 100, 2,000 and 8,000 a second. **It was missed:** the p50 fell to 0.5 to 0.65 times, and the p99 to 0.65 to 0.8. That is on one machine; separate ones gained nothing.

## Where a request waits
Every process logged its steps, and a script joined them by id, template and txid (`experiments/variants/stages.patch`). Settings switch by the clock every 3 s, so those that are compared meet the same host. Unless it says otherwise, that is on the quiet machine, with one core a signer and a million coins.

Means in ms, before the change:

| | 100/s | 2,000/s | 8,000/s | separate, 2,000/s | its slowest 1% |
|---|---|---|---|---|---|
| the client's gap | 0.6 | 2.3 | 5.6 | 2.4 | 2.3 |
| to the signer's loop | 0.5 | 0.5 | 0.9 | 2.3 | 2.8 |
| into a block | 2.1 | 2.2 | 5.0 | 3.7 | 6.4 |
| until five have planned it | 10.1 | 10.2 | 23.4 | 21.1 | 45.0 |
| until five may sign | 0 | 0 | 10.6 | 1.3 | 5.6 |
| signing and collecting | 0.5 | 1.1 | 6.1 | 4.9 | 15.0 |
| into the mempool | 0.5 | 1.1 | 2.9 | 1.9 | 2.4 |
| the ledger, beyond its delay, and its feed | 1.0 | 1.0 | 1.7 | 3.0 | 3.5 |
| attesting | 3.1 | 3.9 | 6.9 | 8.0 | 19.4 |
| the stream, and checking the receipt | 0.5 | 0.4 | 0.7 | 1.0 | 1.2 |

On one machine three quarters is rounds, which took 4.5 ms where a quorum took 1.2. The client already sent a lone call at once, and an idle group already attested at once.

## What was built
The old pace stays as the longest. The process measures how busy its cores are four times a second, and divides the pace by up to four to keep them at 60%. The client's gap is at most an eighth of the time to an acknowledgement, so it follows without being told.

| p50 / p99, ms (cores) | 2,000/s | 8,000/s |
|---|---|---|
| before | 22.4 / 33.9 (0.43) | 63.6 / 92.9 (0.46) |
| both | 14.7 / 27.1 (0.59) | 33.3 / 62.5 (0.60) |

Each by itself: the gap's stage went from 2.3 to 1.2 ms and from 5.4 to 2.4, and the rest is the pace. In one run on a slower host neither helped the p99: 23.1 / 36.5 before, 21.2 / 45.5 with the pace alone, and 21.5 / 36.2 with both.

Three guards, each for a case that the first design would have made worse:

- **The cores' idle time counts, not only the process's CPU.** Seven signers on two cores each use 0.28. On separate machines the tunnel takes two thirds as much again as the process. A container's quota is not seen, but the process also stops at 0.6 of one core.
- **The pace stays above 1.5 times the wait for a quorum.** Three idle signers can begin a round that four busy ones must follow.
- **No speedup while a signer is absent from the order.** The floor is 256 rounds. At 1.6 ms a round, the blocks of a signer with a round trip of 400 ms would never be ordered. So a group with a dead signer runs as before.

## The result
Three runs of 10 s in turn, untraced. Commit abfccf0 also has cheaper forecasts and checks of signatures, huge pages, and reads without rounds.

| | 0.2.0: p50; p99, ms | abfccf0 | cores | bytes written a request |
|---|---|---|---|---|
| 100/s | 19; 23.7, 23.1, 22.9 | 10; 17.5, 15.7, 17.3 | 0.24 → 0.30 | 18,200 → 25,700 |
| 2,000/s | 23; 34.7, 33.9, 34.3 | 15; 29.9, 27.1, 25.3 | 0.42 → 0.55 | 1,510 → 2,360 |
| 8,000/s | 67; 146, 89, 86 | 34; 62, 58, 56 | 0.47 → 0.54 | 705 → 814 |

This change alone, three runs in turn:

| | a1304b4 | 935dc23 |
|---|---|---|
| 45,000/s offered for 6 s: confirmed a second | 23,396, 28,802, 29,185 | 25,097, 29,810, 27,872 |
| 2,000/s, p99 from a freeze of two, ms | 44, 35, 33 | 36, 36, 40 |
| from their waking | 62, 34, 32 | 29, 29, 27 |
| from the death of two | 44, 35, 32 | 32, 32, 39 |

**Separate machines gain nothing from it.** Six of the seven were already 60 to 75% busy at 2,000/s, and 50 to 70% at 100/s, so they got little or no speedup. Switched off and on, p50 / p99 were 33 / 58 and 34 / 62 at 100/s, 46 / 93 and 47 / 89 at 2,000/s, and 125 / 221 and 118 / 251 at 8,000/s. Their CPU was the same. Whole programs there, three runs in turn, with 3 million coins:

| p99, ms | 100/s | 2,000/s | 8,000/s |
|---|---|---|---|
| 0.2.0 | 56, 70, 59 | 94, 93, 96 | 218, 269, 640 |
| abfccf0 | 62, 70, 67 | 98, 104, 95 | 250, 240, 298 |

Huge pages may cost some of the tail on those machines. In a further series at 2,000/s, abfccf0 had 94, 104 and 84; with `GODEBUG=disablethp=1` it had 73, 81 and 92; and 8373863, from before this work, had 86, 84 and 88. That is too few runs to be sure.

The simulation's seeds ran without a speedup; [half of the later ones](two-stalls.md#seeds-afterwards) now have one. With a random one at each start of a signer, 1,299 of 1,300 passed. In seed 5190, with two liars flooding twins in a 7-of-10 group, one honest signer's blocks went unordered for 5 s. Its rounds took 11 ms, far above the pace, but the cause was not traced.

## Does it slow recovery?
In 28,000 seeds at c634dd2, eight quorums took too long to resume. An earlier 20,000, without a speedup, had one. The guess was that short rounds make more epochs to catch up on, and use up patience that is counted in rounds. **That is not what happened in these eight.** Six have no speedup, and the other two, 3115077 and 3119306, fail at the same instant with it switched off. In 3115077 the rounds take 0.1 to 0.9 s, and the wait for a quorum keeps the pace at 7 ms however much CPU is spare. [Their causes](simulation.md#eleven-seeds-of-28000) are liars, damage and a wrong check. Why the earlier sweep had fewer is not known.

Seeds 3200000 to 3200399 all passed with the speedup forced off, and forced on:

| p50; p99; longest, s | off | on |
|---|---|---|
| a connected quorum resumed | 0.3; 2.1; 2.65 | 0.3; 2.4; 2.85 |
| all was paid after the faults | 0.56; 5.2; 18 | 0.6; 10.1; 18 |

A speedup changes which faults a seed draws, and each p99 rests on four seeds. So this rules out only a large effect. Of those that paid late only with it, 3200240 (14 s) follows a clock set back by 13.8 s, and 3200015 (9.2 s) follows slowed signers. 3200178 (9.3 s, 3-of-5 with two liars) is not traced.

## What lost
Each pair is from one run: p50 / p99 in ms, without and with.

| idea | without | with | |
|---|---|---|---|
| A target of 75%, 2,000/s | 13.7 / 22.7 | 13.5 / 25.0 | The quorum sets the pace by then. |
| The same, 8,000/s | 38 / 71 | 32 / 65 | A gain, but throttled machines would pay for it. |
| No pace at all, 2,000/s | 13.4 / 25.4 | 12.9 / 25.7 | 0.73 cores against 0.65 |
| A linger of at least 4 ms | 14.7 / 27.1 | 15.5 / 25.9 | Fewer disputes and longer stalls. Another pair had 26.3 and 32.6. |
| Forecasts at 8,000/s | 45 / 92 | 51 / 93 | They save a round, and take the CPU of several. |
| All seven sign at 8,000/s | 42 / 80 | 44 / 81 | |
| Signing jobs of 32, at 8,000/s | 37 / 77 | 37 / 99 | Another pair had 80 and 72. |
| A ledger block every 0.5 ms | | | Half a millisecond, by changing the simulated ledger. |

**Collecting garbage a quarter as often** gave no better p99 in the next run (36.6 against 36.5, and 40 against 36 with the speedup). I suspect that the stalls moved to faults on fresh memory.

**Writing a checkpoint behind the loop.** Appending one to its volume stopped a signer for 4 to 8 ms on average when it was slow, and up to 38. So the store kept the bytes, served reads from them, and wrote 64 KiB each millisecond.

| p99, ms | in place | behind |
|---|---|---|
| quiet, 2,000/s | 31, 23, 25 | 30, 26, 37 |
| quiet, 8,000/s | 72, 71, 65 | 67, 86, 70 |
| separate, 2,000/s; 8,000/s | 106; 235 | 92; 200 |

The slow appends went, but building the batch still stalled. The last row is one run each, and the ledger stalled during the 235. It also weakens the store: a full disk then loses writes that had returned, which `TestAFullDiskWhileReclaimingLosesNothing` caught. It is in `stages.patch`.

## What limits it now
With short rounds, the slowest 1% met one signer that stood still: for a checkpoint's write, or for a collection, during whose 10 to 40 ms each sync waits 3 to 7 ms to get the P back. A quorum hides that from the order, unless the late block puts its slot in dispute. But a request also passes through three single signers: the one that takes it, its collector, and the one with the client's stream. Each of the two causes holds some signer for 3 to 4% of the time. Shorter rounds make both more frequent, since they allocate more and a checkpoint comes every 512 epochs.

Even the p90 at 2,000/s is 17 to 19 ms, so half of 0.2.0's p99 needs a round less on the path as well. At 8,000/s the ledger's [spacing of blocks](full-core.md) now costs 2.5 ms, since it assumes the long rounds. On separate machines a sixth of the rounds have a slot in dispute.
