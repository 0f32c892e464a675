# The gateway ignored `wait` for approvals and bumps

**Found by** an independent tester. An approval with `?wait=confirmed` was answered at once with `received`. A signer holds the same call.

**Cause.** The wait was the client's, which follows only the withdrawals that it has sent.

**Fix.** After a call's decisions, the gateway looks their requests up ten times a second, in one read for each requester, until they have the status or the call's time is up.

**Test.** `TestAnApprovalIsHeldUntilItsRequestHasTheStatusThatWasAsked`.
