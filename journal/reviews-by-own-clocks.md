# Mending a clock skipped a review, or stopped it

**Found by** an independent tester of recorded histories, on real processes. Release 0.5.0 has both.

| clocks, when the request became pending | then | how it showed |
|---|---|---|
| Three of seven were two hours slow. | One was mended. | A delay of an hour ended within 8 s, and the request was paid with no approval. Or it expired at once. |
| Three of the five that ran were an hour fast. | All were mended. | A delay of 3 s was to last an hour, unless something else woke the treasury. |

**Cause.** The wait began by one member's clock and ended by another's, since the group's time is whichever is fifth. The alarm had that same date.

**Fix,** in plan 6. If any clock is over a second off, the docket keeps each member's own reading. The wait is over once five have each seen it pass. An alarm now only says when to look again, and is at most one wait away. All alarms ring when the clock that they go by falls by over a minute, and at the upgrade. A wait that too few clocks can still end is dated again.

**Wrong guesses.** My first fix kept the group's time, and only made members that were ahead wait for their lead. It ended all 475 wrong waits in 3,000 seeds, but those that took over twice their time rose from 253 to 338. The group's time stands still while a quorum needs a slow clock, so alarms now go by the fifth clock itself. The next version never counted a fast clock again after it was mended. Such a clock now counts from the common start.

One running time for the whole group was not built. It must forget each mended clock's leap, or five leaps over the years would skip a wait, and [no rule can tell a leap](staggered-leaps.md) from time that liars deny.

**Cost.** About 40 bytes for each pending request while a clock is off. A wait can take up to twice its time if fast clocks are mended during it. The end that a status names still assumes right clocks.

**What remains.** Five clocks that leap forward are time passing. A signer that was down at the start counts from its last reading, or from the common start if that is later. So two long absences and three slow clocks, all mended, can still shorten a wait. The same blocks would come from three right clocks and two liars. [A later fix](reviews-from-a-slow-start.md) narrows that.

**Tests.** `TestAReviewTakesItsTimeWhicheverClocksAreMended`, which passed 10,000 seeds, `TestAnIdleGroupEndsAReviewAfterAllItsClocksAreSetBack` and `TestTheUpgradeRestartsAReviewThatFastClocksMisdated`.
