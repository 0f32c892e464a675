# Wrong clocks shut the volume's window, or opened it

**Found by** the simulation (seed 5102691), and by an independent tester of the plan, who shifted single signers' clocks on real processes.

| how it showed | cause |
|---|---|
| With three slow clocks, requests that fit were refused for good, ten windows on. | An amount also had to leave the window by the third-lowest clock, which never went back. |
| With three slow, mending one let 1.8 times the limit out in 0.7 s. | The amount was dated by a slow clock, and expired by the group's time, which leapt. |
| One slow clock that had missed a payment's vote kept a bare quorum `undecided`. | It was taken for a right one. |
| Reads didn't release a held request. | The third-lowest clock was a dead voter's. |

**Fix.** The [first mend](slow-clock.md) added a second way to expire, and kept the group's time. Under version 4 only the second is left. An amount keeps each voter's own reading, fast or slow, and leaves once five members have each seen a window pass. One that missed the vote counts from its return, if it is slow. A clock that is set back keeps only the time that a quorum has seen too. A refusal needs three voters by whose clocks the amount is still in the window.

At first I let such a clock keep all that it had seen, as before. Without the third-lowest clock as a second check, a leap that was undone then counted for ever. The directed test for the seed showed that.

**Tests.** `clocks_test.go` in the treasury. The tester's four cases pass.

## The seed

In seed 5102691, two of a group's three clocks had leapt ahead by more than the window, and were never mended. In 5-of-7 that is three of five running signers, or four of six. Too few have seen the window pass to admit a request, and too few deny it to refuse one.

No rule can end that tie. The very same blocks come if the time has truly passed, and the two others are liars. A refusal would then be final and false. Admitting would let two liars and one wrong clock open the window. So the request stays `undecided`, with nothing recorded, until another signer is up, a clock is mended, or the window has truly passed. `TestTheTieBetweenClocksEnds` shows those three, and `TestThreeClocksOfFiveThatLeapLeaveNoRequestUndecided` is expected to fail. They replace the seed, whose history has changed with the rules.

That argument covers clocks that leap together. Where they leap one after another, as in seed 9106298, the blocks do differ: each leap falls between readings of three other clocks that saw no such time pass. The plan could store a snapshot of all clocks, and once its epoch is committed, cut what each had seen to what the third-lowest voter has. That is not built. It adds stored state to the rule behind final refusals, and would only turn `undecided` into a refusal, for requests that are beyond the limit. [It was built later](staggered-leaps.md), and that last claim proved false.

**Cost.** A checkpoint stores a reading for each member and slice while any clock is over a second off, and no longer only if one is slow. Time that passes in an idle spell during which a clock is set back is lost to that member, up to the size of the step.
