# A move trusted a policy from after the close

**Found by** a reviewer.

**How it showed.** A treasury screened deposits at its group's close, and a later vote ended that. Its heir has the policy of the close, and freezes whatever a move brings. `succession move` went by the later policy, so its list had no row that tells an approver what those frozen coins are.

**Fix.** For a move, a treasury screens if either policy does. That [went too far](heirs-without-the-policy-of-the-close.md), and now holds only where the heir has the policy of the close.

**Test.** `TestAMoveGoesByThePolicyOfTheCloseOnlyWhereTheHeirHasIt`.
