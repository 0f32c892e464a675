# Exempt payments were refused too early

**Found by** an independent tester, in [the bound on exempt payments behind a held request](exempt-fees-starved-a-request.md).

**How it showed.** After some dozens of exempt payments that were all cancelled, the next got `volume_limit`, though nothing had been spent.

**Cause.** One sum took each payment's greatest possible fee at its admission, and never gave any back.

**Fix,** in plan 6. They count as the limit itself counts. Those that wait are priced afresh at their most. A template adds its real fee, and so do fan-outs, consolidations and children. A cancel or a hold leaves nothing.

**Cost.** One small page is rewritten for each template while a request is held for volume and an exempt one has passed it.

**Tests.** `TestCancelledExemptPaymentsUseNoneOfAHeldRequestsRoom` and `TestExemptPaymentsUseOnlyTheirFeesOfAHeldRequestsRoom`.
