# A payment from small coins got no child

**Found by** an independent tester of the Bitcoin adapter. A treasury of 300 coins of 100,000 satoshis paid 2,500,000. Fees rose to 100, and the payment waited until they fell.

**Cause.** A child could add only four coins to its parent's change.

**Fix.** Under plan 6 it may add 127. The daily budget for children and the cluster's size bound it as before.

**Cost.** Such a child spends small coins at a high rate, and so uses more of that budget.

**Test.** `TestAPaymentFromSmallCoinsGetsAChild`.

**Still open: chains that a reorganisation joins.** I let the root of a cluster that is already past its limit have a child. In the simulation, whose nodes enforce the limit, no child was accepted, so I took that out. `TestChainsThatAReorganisationJoinsGetAChild` is still expected to fail.
