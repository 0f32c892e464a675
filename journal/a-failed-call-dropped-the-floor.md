# Failed calls about fees dropped the floor to 1

**Found by** a tester, whose nodes failed those calls for four seconds. The group signed a held request at 3 satoshis a vbyte under a floor of 20. No node took it, and it could no longer be cancelled.

**Cause.** `adviser.refresh` dropped the error, and reported a floor of 1. A test even demanded that.

**Fix.** The last floor stands after any error. A signer that has never learnt one quotes nothing, not even an estimate, since the plan counts that as a floor of 0. It signs nothing, and health shows the node's error. The plan is unchanged.

**Tests.** `TestAFailedCallLeavesTheFloorAsItWas` and `TestANodeThatHasNeverToldItsFloorHasNoSayOnFees`.
