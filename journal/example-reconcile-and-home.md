# One withdrawal made the example's `reconcile` fail for good

Found by an independent tester on Bitcoin, after a lead from a tester of the gateway. A customer withdrew to the treasury's home address.

**Cause.** `reconcile` subtracted every confirmed amount. Such a payment stays in the treasury, and is no deposit.

**Fix.** It leaves out the payments that changed the balance only by their fee. `TestTheExampleKeepsItsBooksThoughItIsKilled` makes one. It costs nothing.
