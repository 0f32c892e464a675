# Waiting votes outlasted a new wallet

**Found by** a tester of seats. Four operators approved a policy, a new wallet began, and a fifth vote put the policy in force.

**Cause.** Only vacating a seat voided the treasuries' approvals.

**Fix,** in plan 8 (`walletsVoidVotes`). Every change of members or wallets does, so a treasury's history now shows each. A first attempt had every era's end do so. But one that keeps all keys gives no reason to vote again, and the check from outside rightly changes rules beside those.

The group's own book is voided by the amendment's fifth vote, as before. Voiding it again at the era's end would need a version with no change in the group's history, which older commands can't read.

**Cost.** Votes that are cast in a treasury while a wallet is closing must be finished before it closes.

**Test.** `TestANewWalletVoidsTheVotesThatWait`, under both plans.
