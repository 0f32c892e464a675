# A lowered limit left a stuck payment with no child

**Found by** a tester, on btcd, before plan 8 was released. With 40,000,000 in the mempool, the operators lowered the limit to 20,000,000, and fees rose. The payment got no child in ten windows, and every new request got `short_of_volume`.

**Cause.** [A child may pass the limit by one budget](a-child-past-the-volume-limit.md). The payment alone was already further past it, and counts until it is confirmed.

**Fix.** If the unmined templates other than children, with the backlog, are past the limit, the budget comes on top of them. All else in the window, and so every child, must then fit in the budget.

**Cost.** Payments that are confirmed still use up that budget, until they leave the window. So after a limit is lowered, a child can wait for one window. Telling their volume from children's would need a second dated sum in the store. A payment that was planned before plan 8 has no volume of its own, and is not counted here.

**Test.** `TestAStuckPaymentGetsItsChildAfterTheLimitIsLowered`, which also checks that renewed budgets and bumps add nothing.
