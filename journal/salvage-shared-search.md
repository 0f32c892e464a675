# A salvage refused whole records of many equal payments

**Found by** our own review of [the search by tag](salvage-shared-contest.md), as a lead.

**How it showed.** On real processes, 100 equal payments in shared transactions were forgotten. Their records salvaged, but not once another equal id was named in `--unpaid`. In a unit test, they also failed after an open id, or if the transactions were confirmed in another order than they were planned.

**Cause.** The search began with the first ids that were left, and varied the last outputs first. One wrong id at the front of ten used up its 4,096 tries. The command also reads `--unpaid` first, which put those ids at the front.

**Fix.** It also tries the lists that keep the records' order, from each of 4,096 starts. Ids that are called unpaid come last. A list still counts only if no other that was tried has the tag.

**Test.** `TestEqualRequestsAreFoundPastUnpaidOnesAndInAnyOrderOfConfirmation`.

**Cost.** Up to twice the hashes, and twice the chance that a wrong list fits where the right one is not tried.

**Still open.** Many equal requests of one transaction that were admitted in another order than the records have. Thirteen have more orders than a tag has values, so no search can serve all. The salvage refuses until the records have their txids and vouts. `TestManyEqualRequestsAreFoundInAnyOrderOfAdmission` is expected to fail.
