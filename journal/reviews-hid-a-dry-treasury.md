# Reviews hid a dry treasury from health

**Found by** a tester who checked [an earlier fix](dry-treasury-passed-health.md) with `review_above` set.

**How it showed.** None of sixty requests was paid, and `health` passed. Every fifth was large enough for a review.

**Cause.** A request that passes its review is received, and held if funds are lacking. That counted as accepted, and ended the run of ten that were turned away. Health didn't look at held requests either.

**Fix.** Only a request that has funds set aside ends a run, so a held one doesn't. Health also says `no-funds` while ten requests are held for funds. That needs no new state, so it works under earlier plans too. The bound is ten, as for a run, because one amount that is too large doesn't stop a treasury's other payments.

A first attempt also subtracted the pending requests, which the totals never count. The tester's script caught that, so the test now turns requests away during a review.

**Test.** `TestADryTreasuryIsStalledThoughItsRequestsAreReviewed`.
