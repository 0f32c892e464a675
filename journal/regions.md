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
