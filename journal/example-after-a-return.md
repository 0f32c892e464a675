# The example back end couldn't reconcile after a return

**Found by** a tester who sent one frozen deposit back.

**How it showed.** From then on, `reconcile` always reported missing money, though the audit passed.

**Cause.** It added up every row's fee. A return's fee comes out of the frozen coin, which was never in the balance.

A second tester found the same after another requester's payment, and after a sweep, neither of which it counted.

**Fix.** It leaves a return's fee out, counts those two, and the manual says to add up `change`.

**Test.** `TestTheExampleReconcilesMovesThatItDidNotAskFor`.
