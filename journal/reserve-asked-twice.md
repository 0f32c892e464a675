# A held request was asked for a reserve that it had already spent

**Found by** an independent tester of the plan, on real processes. Both are regressions of f7fe79f, which [lets a fan-out spend part of each reserve](cushion-refused-batch.md).

**How it showed.**

- A batch claimed all the funds. Operators paused, removed its key, listed it again and resumed. Its last request stayed held for lack of funds, until a deposit. 0.3.0 paid it.
- With such a backlog, a `max_fee_rate` that went from 100 to 95 was not followed.

**Cause.** I changed what the slack counts, and missed two other places that weigh admitted requests against the funds. Both still asked for whole reserves.

**Fix.** `taken` is the part that an admitted request keeps. The slack, the release of a held request and a move to a lower rate all use it. A higher rate still needs whole reserves, or it could take the fan-out's money.

**Tests.** `TestATightBacklogThatIsHeldIsReleasedWhole` and `TestATightBacklogFollowsALowerLimitOnTheFeeRate` fail without it. Both scripts pass.

**Cost.** None found. Versions 1 to 3 keep whole reserves.
