# An amount that fast clocks had dated stayed in the window

**Found by** the simulation (seed 6500969), in version 4 before its release. The window was a second, and a request stayed `undecided` for over 30 s.

**Cause.** A member that missed an amount's vote is taken to have read what the others did. If it returns with an earlier reading, it [counts from then](own-clocks.md). But only the newest amount was looked at. Here the others' clocks had been 25 minutes ahead for an older one, and were mended before the newest. The returning member was needed for the quorum, and had to reach that older date.

**Fix.** Every amount is looked at. Counting from the return is never too early, since the amount left before it.

**Test.** `TestAMemberThatMissedAnAmountDatedByFastClocksCountsFromItsReturn` fails without the fix. The seed passes with it.

**Wrong guess.** I first blamed another signer, whose clock had been set back by 39 s.

**Cost.** A comparison for each member and slice, in each epoch in which volume is counted.
