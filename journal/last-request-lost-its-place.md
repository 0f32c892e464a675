# The request that must be paid last lost its place

**Found by** an independent tester of the plan.

**How it showed.** A request for most of the funds joined a backlog while the one large coin was in flight. It took that coin, and an earlier request for 450,000 satoshis paid 172,604 in fees, against a bound of 45,000. With 2,000 small requests, they were paid one to a block.

**Cause.** The guard excepts one request, which is then paid last. Leaving any line ended the exception, even when the request only moved on to wait for coins.

**Fix.** Under plan 6, a move between served lines keeps it. That costs nothing.

**Tests.** `TestARequestForMostOfTheFundsKeepsItsPlaceAsTheLast`. `TestAllFeaturesAtOnce` now checks every payment's fees.
