# A backlog swamped a slow link to the ledger with duplicates

**Found by** an independent tester of the ledger. All signers shared 10 Mbit/s to it. After a cut of 2 s, 10,000 payments that need 6 s of the link took 39 s to over a minute, and 20,000 stopped altogether. Health blamed the ledger.

**Cause.** Calls to the ledger had no bound. Every batch timed out in the queue on the link, so all seven signers sent it again, and calls passed their own timeout with their bytes wasted.

**Fix** (`cosign/submit.go`). A signer bounds the inputs that are on their way, and adapts the bound to how long calls take. What it collects first goes first. While its own batches wait for room, and for 2 s after, repeats get a sixteenth of the bound. That share is never nothing, so a collector that withholds a batch starves nobody.

The proposed fix was not to widen a batch while the ledger shows progress. A liar could then hold batches up by trickling, and three signers with slow links would keep their shares from the four that could deliver. So widening is as it was, and only the sending is paced.

| build | the case above | bytes, for 7.2 MB |
|---|---|---|
| A bound, and repeats get one place in four, or all if nothing else waits | 17 and 23 s | 21 and 28 MB |
| Repeats held back unless calls take under a second (024d6be) | 10, 10 and 11 s | 12 to 13 MB |

The first failed because a signer that had sent its own share then repeated exactly what the others were sending. A first bound of 1,024 inputs also timed out on a model of 1 Mbit/s, so it is 256. That link still takes twice what it needs.

**A bug of the fix,** found by its tester. A fixed second can't tell a queue from a distance. With calls of 1.1 s and no limit on bandwidth, the bound never grew: waits reached 30 s at 2,000 a second, and the share of two signers without the ledger took 40 s, against 6 s before. A call is now judged against the quickest of the last 16. The first case then had waits under 4 s, the second took 7 s, and the slow link 13 s and 16 MB (one run each).

**Cost.** A ledger whose every call takes over 3.5 s gets few transactions at a time. After a quiet spell the bound doubles with each round trip, so a burst takes up to six more of them to reach full speed.

**Tests.** `TestABacklogCrossesASlowLinkAboutOnce`; `TestAFastLinkIsFilledThoughItIsLong` and `TestAFarLedgerGetsTheBatchesOfCollectorsThatSendNone` guard the cost.
