# A batch that began with its largest amounts was paid one at a time

**Found by** an independent tester of the plan, on real processes, with no fault. One coin and 200 amounts from 0.1 bitcoin down to 5,000 satoshis, 150 ms from the ledger, took 64 s. Equal amounts took 3.9 s. Payout files are sent in just that order.

**Cause.** A fan-out's pieces were sized for eight requests like the next one. All the way down such a list, the next one is over a 32nd of what is left, so there never was a fan-out. Our tests of tight backlogs had amounts of one order of magnitude.

**Fix.** In version 4, if the next request allows no fan-out, one is tried for the backlog's mean request, with pieces that still cover the next. The usual checks of stock and demand then apply to the mean, so a treasury with enough small coins keeps its large ones. Just making the pieces smaller would have cut those up for every large request in a busy group.

**Result.** The tester's case takes 8.0 s. In the treasury's harness, in trips to the ledger:

| requests | largest | before | after | shuffled |
|---|---|---|---|---|
| 30 | 10 million | 30 | 30 | 5 |
| 200 | 10 million | 200 | 25 | 6 |
| 2,000 | 10 billion | 158 | 48 | 10 |
| 2,000 | 10 trillion | 225 | 62 | 10 |

**Left.** The pieces are equal, and a line stops at its first request, so only a few of the large ones go at once. Pieces cut to each request would have to be bound to it, [which is not built](tight-backlogs.md).

**Tests.** `TestABacklogWithItsLargestFirstIsNotPaidOneAtATime` fails without the fix. `TestABacklogWithItsLargestFirstIsPaidAsQuickly` is expected to fail.
