# A salvage of equal payments in racing batches got advice that led nowhere

**Found by** an independent tester of the operator's tools.

**How it showed.** A folder had forgotten 3,000 payments of one address and amount, in shared transactions, sent as 40 racing batches. The error asked for the records in the order of sending, which they were in. Every txid and vout, or the whole order of admission, did salvage them. But with 300 rows told nothing, and those in the order of admission, it asked to share out their payments. A tag refuses a wrong guess at that.

**Cause.** Outputs are in the order of admission, which the error never named. And the [search](salvage-shared-search.md) treated a row with a txid and a vout like any other: it had to be in order too, and trying others in its place used up the tries.

**Fix.** Such a row holds its output, and only the other outputs are searched. The tag must still fit the whole list. The error names the columns, the order of admission, and a later folder.

**Test.** `TestOnlyEqualRequestsWithoutAVoutNeedTheOrderOfAdmission`. On real processes, with `share_up_to` at 10, 100 and 500, each way out gave all 3,000 ids their true outputs, in under 4 s on three cores.

**Cost.** A wrong txid and vout now keep the search from finding that output's true id. The salvage refuses until the row is corrected.

**Still open.** Many equal requests of one transaction, for which the requester kept neither the outputs nor the numbers, and which no folder has.
