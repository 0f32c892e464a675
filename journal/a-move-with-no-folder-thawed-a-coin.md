# A move by operators with no folder thawed a coin

**Found by** an independent tester. After a succession, five operators with no folders moved a frozen deposit of treasury 1 to the successor's treasury 1, which had begun without screening. It arrived spendable, and paid a withdrawal. With one copied folder among the five, no operator could begin a move that all would sign.

**Cause.** Only a folder shows what a further treasury's heir began with. Without one, the move assumed that it screens.

**Fix.** An operator with no folder sends every further treasury's uncleared coin to treasury 0, which the others already accept. It still signs another's move to such an heir, since that one's folder has shown it.

**Cost.** For such an operator every deposit is uncleared, so all of them must be paid on from treasury 0. The manual says to leave that operator out if five others can sign.

**The same for copies.** A reader and a tester found the same for copied folders after a salvage. Going by a copy's own policy would have left one that has missed a vote. So the rule is now one: after a salvage, only an original with a signed check knows what an heir began with, and every other operator sends such coins to treasury 0. At first that took in treasuries that had never screened. A further tester had such a deposit frozen and returned, and then listed to credit by the originals' next move, so those are left out again (`TestCopiesFreezeNoDepositOfATreasuryThatNeverScreened`).

**What it broke.** After a succession whose charter doesn't screen, an operator with no folder can no longer help to move a further treasury's coins. That stall is listed. The thaw was worse.

**Tests.** `TestAnOperatorWithNoFolderBeginsAMoveToTreasury0ThatAllSign` and `TestCopiesMoveNoFrozenCoinToAnHeirThatDoesNotScreen`. `TestAnOperatorWithNoFolderCanHelpToMoveWhereOnlyAFurtherTreasuryScreens` is expected to fail.
