# A pause raised a request's bound on fees

**Found by** the simulation, with seed 2100000000166: a payment's fee was 4,500, and its bound 3,570.

**Cause.** Under plan 6, [every held request got a new bound](one-rule-of-admission.md) at its release. That is right for one that comes from a review, whose fees were never judged. But one that a pause held had been admitted with a bound, which 0.5.0 promised to keep.

**Fix.** Such a request keeps its bound, and pays the highest rate that this covers. Only a vote for a higher `max_fee_percent` raises it.

**The first fix missed a case,** which a tester of the change showed: a request that was approved and released before the pause still got a new bound, and paid 11,120 in place of 2,502. A record has no bit left to say that it was once released, so the pause gives it a page of charges.

**Test.** `TestARequestThatAPauseHeldKeepsItsBoundOnFees`.

**A wrong check in the same run.** Eight of 4,000 seeds said that a request was cancelled with no cause. Each was held, in a group of several treasuries that had just closed. The check looked for the close in treasury 0's rules, at whichever signer it came to last. It now asks the signer that told of the cancel whether its group is closed.
