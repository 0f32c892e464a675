# A move by operators with no folder thawed a coin

**Found by** an independent tester. After a succession, five operators with no folders moved a frozen deposit of treasury 1 to the successor's treasury 1, which had begun without screening. It arrived spendable, and paid a withdrawal. With one copied folder among the five, no operator could begin a move that all would sign.

**Cause.** Only a folder shows what a further treasury's heir began with. Without one, the move assumed that it screens.

**Fix.** An operator with no folder sends every further treasury's uncleared coin to treasury 0, which the others already accept. It still signs another's move to such an heir, since that one's folder has shown it.

**Cost.** For such an operator every deposit is uncleared, so all of them must be paid on from treasury 0. The manual says to leave that operator out if five others can sign.

**Still open.** A reader found the same for copied folders after a salvage, where only a trusted original goes by a treasury's last policy. A copy could send a coin to treasury 0 whenever its own policy doesn't screen. That was not tried, and would leave a copy that has missed the vote which ended screening.

**Tests.** `TestAnOperatorWithNoFolderBeginsAMoveToTreasury0ThatAllSign`. `TestCopiesMoveNoFrozenCoinToAnHeirThatDoesNotScreen` is expected to fail.
