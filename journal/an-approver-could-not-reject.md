# A listed approver could not reject under a delay

**Found by** a tester of screening. A policy that screens must list an approver, and may review by `delay` alone. That approver's rejection got `forbidden`, and the request was paid.

**Cause.** One check served approvals and rejections, and demanded `approvals > 0` of both.

**Fix,** in plan 8 (`listedReject`). A rejection needs only a policy that takes rejections. An approval stays forbidden there: with none required, one that counted would end the delay. Admission also reused one item's right for the next of its batch, so it now tells the two kinds apart.

Operators still can't reject under a delay alone. The manual never promised that, and they can cancel.

**Test.** `TestAListedApproverRejectsWhereThePolicyHasOnlyADelay`, under both plans.
