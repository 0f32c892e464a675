# Frozen deposits defeated the vote to close a wallet

**Found by** a tester, who had a trickle of deposits go to an old wallet under screening. A test of the plan then showed it.

**How it showed.** `wallet close` failed again and again, though an approver kept releasing the deposits. The error could say that another change had taken effect first, when none had.

**Cause.** The plan objected to the vote while any deposit was frozen there, at each approval and again when the vote was due. An objection at that last moment voids all five approvals. So the closing point, which ends such a trickle, was never reached. And the command guessed why an approval was missing.

**Fix.** Under plan 8 a frozen deposit only counts towards the vote's sum, like any coin. The closing already waited for frozen deposits that came between the vote and the closing point. Those that come later are set aside, so the approver has a fixed number to decide on. After an approval that did not count, the command asks the group for its objection, and names another change only if the rules' version has moved.

**Cost.** A vote with a large sum no longer stops an operator who has overlooked a frozen deposit. No coin is written off while one is frozen, `members show` says so, and the vote can be cancelled. But once that deposit is released, it is written off within the sum. A vote whose sum is too small says how many are frozen. And while a closing waits for an approver, later deposits to that wallet are set aside, which can now last longer.

**What failed.** The simulation had never left a closing past its closing point for good, and over twenty seeds with screening now did. Its final checks know no place for a coin that is set aside, and one refill that was set aside left a request unpaid. Its operators now do what the manual says: they release those deposits, or cancel the closing. No check changed. Then 300 seeds with closings and screening passed, of which 60 had such a wait.

**Tests.** `TestATrickleOfFrozenDepositsCannotDefeatTheVote`, under both plans, and `TestAnApprovalThatDidNotCountNamesItsReason`.
