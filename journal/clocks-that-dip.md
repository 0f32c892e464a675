# Clocks that went back and returned skipped every review

**Found by** an independent tester, on real processes. All clocks went back two hours for 4 s. A delay of an hour then ended, and another request expired. [Timing by each signer's clock](reviews-by-own-clocks.md) caused it: release 0.5.0 didn't notice the dip.

**Cause.** Dating a wait again overwrote its starts, so the return counted as time seen.

**Fix,** in plan 6. The first starts stay, and each member may have four lower ones. A clock counts from the latest that it has reached.

**A wrong guess.** Keeping all starts was not enough: a second, shallower dip counted from the bottom of the first. Lower starts are dropped once more clocks than liars have left them.

**Cost.** A fast clock that was mended reaches its first start in the end, which looks like the end of a dip. The wait can then last until the time that its status first named. In 4 of the default seeds that was three times its length, so `TestAReviewTakesItsTimeWhicheverClocksAreMended` now allows it.

**Test.** `TestClocksThatDipAndReturnShortenNoReview`.

**Still open: the volume's window** has the same fault (`TestClocksThatDipAndReturnFreeNoVolume`). It takes blocks during the dip. The same remedy would let mended clocks back [a false refusal](staggered-leaps.md). Each slice needs a second start for each member, with `short_of_volume` as the answer between the two. That was not built.

## The first fix was not enough

The same tester then showed two more holes that release 0.5.0 lacks in an idle group. A dip freed the volume limit, and one that returned 20 s short still skipped a review.

A signer no longer makes a block because its clock went back, so an idle group records no dip. In a busy one, a clock that is over halfway back to an earlier start counts as returned (`TestClocksThatReturnShortOfTheirStartShortenNoReview`). A smaller rise still counts as time passing. A further tester showed that on real processes, where 0.5.0 keeps the wait (`TestClocksThatReturnLessThanHalfwayShortenNoReview`, expected to fail). The change stays, since 0.5.0 skips a review with only three wrong clocks.

**Cost.** If fast clocks are mended in an idle group, a review lasts until the end that its status named, or for another wait after the next traffic (`TestAnIdleGroupNoticesThatItsFastClocksWereMended`, expected to fail).
