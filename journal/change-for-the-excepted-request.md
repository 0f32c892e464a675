# A payment passed its bound to make change for the last request

**Found by** `TestRequestsAtTheEdgeOfTheirBound`, in seed 57, once [a batch's order](a-batch-overtook-a-wait-for-coins.md) had changed its history. A request with an allowance of 1,190 paid 1,248.

**Cause.** With little to spare, a payment must leave change that is a guarded coin, or pays all the others. Those included the excepted request, which the guarded coins don't cover. So the payment took tiny coins to raise it. Plan 5 has the same rule.

**Fix.** Under plan 6 that request's amount is left out, as it is from the invariant.

**Test.** That seed.
