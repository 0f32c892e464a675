# A stranger's mempool transactions slowed every payment

**Found by** an independent tester of the Bitcoin back end, in [the fix for chains of payments](children-before-parents.md). A stranger had 100 transactions with 45,000 inputs in the mempool, whose scripts named a signer's key. Each payment then took 16 to 20 s to be submitted.

**Cause.** Each new candidate had every partial one judged again, and a stranger's is always partial.

**Fix.** Only the new candidate's descendants are judged again.

**What remains.** By the code, all candidates are still judged again once for each buried block, as in 0.5.0. That was not measured.

**Test.** `TestANewCandidateReopensOnlyItsDescendants`.
