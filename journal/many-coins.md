# A payment of many coins took half a minute

**Found by** an independent tester of the plan. With the ledger 100 ms away, a payment of 40,000 coins took 18 to 35 s, and one of 200 coins waited behind it.

**Cause.** An epoch planned one consolidation, and eight could be on their way. So the time went on 78 trips to the ledger.

**Fix.** Under version 4 an idle group has 64 on their way, and one epoch may plan them all. The two payments now take 4.7 and 4.9 s. A payment that arrives meanwhile may find up to 4,096 inputs being signed, where it found 512.

**Tried.** Four at a time while other payments are being signed. That breaks `TestConsolidationDoesNotDelaySmallPayments`, which guards those payments' latency, so it stays at one.

**Tests.** `TestAPaymentOfManyCoinsTakesFewTripsToTheLedger`. Every coin takes five signatures, so no bound holds for all sizes, and such payments are still served in turn: `TestAPaymentOfVeryManyCoinsHoldsUpNoOther` is expected to fail.

Later ones now [overtake](overtaking.md).
