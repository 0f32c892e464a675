# Three slow clocks could still skip a review

**Found by** a review of [the earlier fix](reviews-by-own-clocks.md). Three clocks were two hours slow as a wait of an hour began, and two signers were away, or their clocks were fast. Once all were back and right, the wait ended at once.

**Cause.** A clock with no start of its own counted from the common one, which was a slow clock's.

**Fix,** in plan 6. Such a clock counts from the latest voter's start that it has reached. So one right voter is enough. A signer whose block was ordered after the request's epoch is only slower than the voters, and counts as before. Otherwise two liars could stretch every wait. That trusts a block which was made before an absence, if it is ordered in just those epochs.

**Cost.** Beside a fast clock, a returning signer may have to see the wait again.

**Test.** `TestOneRightClockAtItsStartKeepsAReviewWhole`. Five of its seven cases took 0 s before.

**Still open.** All five running clocks are slow, three are mended, and the two absent signers return (`TestAReviewThatOnlySlowClocksBeganTakesItsTime`). If the other two have left, right clocks give the same blocks after an idle spell. Counting every absent signer from its return would close it, but would lengthen waits when signers with right clocks change places. That was not built.

An independent tester of the core met the same fault with three slow clocks and two that were only 30 s fast. That script passed twice after this fix (`TestMendingSlowClocksAndSlightlyFastOnesShortensNoReview`).
