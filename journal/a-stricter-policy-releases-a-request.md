# A stricter policy can release a request that it didn't count

**Found by** an independent tester of the core, in 0.5.0 too. One request was held for volume, and a smaller one waited behind it. A policy denied the first one's address, with no `--release-held`, and the second was paid. It had passed its review, both policies allowed it, and the limit held.

**Cause.** `touchedBy` judges each request alone.

**An attempt, which was undone.** It counted all that wait behind older requests, whenever the policy stops one that has a claim. The preview was then right. But one more such request voids a vote, so another requester's ordinary approval voided the removal of a key. Until then no traffic could void a policy that only takes away.

Keeping a stolen key listed is worse than paying an approved request a window sooner, so the bug stays open.

**Tests.** `TestAStricterPolicyCountsTheRequestsThatItStopsHoldingUp` is expected to fail. `TestOthersRequestsCannotVoidTheRemovalOfAKey` failed with the attempt.
