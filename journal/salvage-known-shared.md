# A chance tag stopped a salvage over a shared transaction that the folder knew

**Found by** reading the code, and then shown on real processes with ids chosen to collide.

**Showed as.** The records left out the ids of a shared transaction that the folder had. Two unpaid ids had its tag, and the salvage refused: "called unpaid, but transaction … was made for that id".

**Cause.** The search passed over the folder's transactions only if the records named one of their ids.

**Fix.** It takes them from the folder, as that for a single payment's tag does. That costs one more pass over the folder's requests, if any sent id has no payment there.

**Test.** `TestAChanceTagDoesNotOverruleTheFoldersSharedTransaction`.
