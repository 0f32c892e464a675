# Three regions in 350 ms

## The problem
With 40 ms between regions, a request needs three crossings for the order, one for the shares, one for the ledger's feed and one for the attestations. That is 240 ms before any waiting for a block. Release 0.1.0 had a seventh for the vote.

Three signers, the ledger and the client were in one region, and two signers in each of the others: one-core machines, 2,000/s, a million coins, single runs of 12 or 15 s. The p99 here leaves out the first second, in which a cold client connects and the group finds out who is dead.

| p50 / p99, ms | all up | two dead beside the client | a far region dead |
|---|---|---|---|
| 0.1.0 | 368 / 416 | | |
| with [forecasts](fewer-rounds.md) | 323 / 365 | 374 / 422 | 355 / 435 |
| and the client keeps to near signers | 323 / 384 | 346 / 403 | |
| **and notices, and even blocks** | 298 / 333 | 310 / 365 | 294 / 330 |

With that second, the last row's p99 was 336, 378 and 362 ms, and 339 with one signer dead in each far region.

## What each step was for
**The client.** It counted a signer as quick up to 1.25 times the third quickest, so that two liars can't set the measure. With one signer left nearby, that admits everyone, and most batches and the stream of confirmations crossed once more. Using the quickest instead would let a liar attract everything with instant answers to probes. The time of a TCP connection can't be faked downwards, so the client now prefers near signers among those that are quick by the old rule.

**Even blocks.** With two regions left, the trace showed rounds of 80 ms and of nearly none in turn. Each region made two blocks as soon as the other's two arrived. Every phase is stable there, and that one doubles both waits for a block. A signer now leaves seven eighths of the transit time between its blocks. I first meant to use the smoothed round time. On one site a single stall would then slow the next twenty rounds, so it is the least of the last eight.

**Notices.** A confirmation waited up to a round for the next block at the far signers. They now attest at once, in a message of its own. My first version synced each notice in the log, since a signer must not forget its mark. [The mend for lost marks](lost-marks.md) made that needless. On one site a notice would cost most of a round and save half of one, so it is sent only from a transit time of 10 ms.

## Not built
Several interleaved DAGs would cut the wait for the first block, 22 ms on average, at several times the rounds. The fast commit would take off 40 ms, but not with a signer dead.

## The notice needed its disk after all
A second reader showed why. If all signers lose power just after their notices, and the ledger comes back without that entry, no report of it is anywhere, so nobody halts and the payment is `submitted` again. A notice now syncs its point of the feed first. The figures above are from before that.

## A tail that came and went
Later runs of 0.2.0 had a p99 of 486 to 582 ms, not 336. I saw that too: most seconds had 390 to 430, and one or two in a run had 650 to 670.

**A wrong guess: BBR.** The machines' kernels use it, and every ten seconds it allows four packets in flight for 200 ms and a round trip. That fitted both the size of the spikes and their spacing. So every socket on a request's path got CUBIC (4101870), and the first pair of runs on one site looked like a gain as well. It was none:

| p99, ms, in turn | BBR | CUBIC |
|---|---|---|
| three regions | 406, 381, 390, 381 | 400, 381, 368 |
| with 4 ms of jitter | 429, 384 | 416, 582 |
| one site | 125; 166, 163, 149 | 100; 184, 160 |

The spikes had simply stopped, for 0.2.0 too (374 twice), and one came back under CUBIC. I took it out again (e682c43). A lost packet costs the same 200 ms and a round trip, and so would one of the hosts' longer stalls. I did not separate the two, so the cause is not known. In the final six runs of each, 0.2.0 had one such run and the new code none.

**Where the usual 335 ms go,** at a signer beside the client: 43 until its next block, 147 for the order, 63 to the ledger and 82 for the attestations. Rounds take 53 ms, not 40, since each waits for the slowest of seven. The fast commit took 47 ms off (`vouched-history.md`).

**A freeze beside the client** cost 1.1 to 1.9 s. Its batches sat at the frozen signers for one and a half acknowledgements before the first hedge, which could go to the other frozen one. With the client's ping (`overload.md`) and stand-ins (`signing-crews.md`) it is 557 to 659 ms. The first seconds after the two wake are now the worst, at 608 to 973 ms against 570 to 614, which was [a throttle](through-failures.md#the-regression-across-regions-was-a-throttle).
