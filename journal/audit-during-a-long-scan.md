# An audit failed a sound group after a long scan

**Found by** an independent tester of the Bitcoin back end, by reading. A test then gave 15 false `lost_request`.

**Cause.** The audit read the group's addresses once, before its scan of the chain. It also didn't count that scan as progress, so a long one timed out and blamed the node.

**Fix.** It reads the addresses again after the scan, and each step of the scan renews its timeout.

**Cost.** One more list of the treasuries.

**Tests.** `TestAnAuditKnowsTheAddressesThatCameWhileItWaited` and `TestReachingAHeightAgainListsNoMempool`.
