# The wrong pick among equal ids of a shared transaction got dangerous advice

**Found by** an independent tester of the fix for [omitted ids](salvage-omitted-id.md), which caused it.

**How it showed.** Two equal ids were open, and one had been paid beside another request. The runbook let either be called unpaid. The wrong one failed on the tag, and the error suggested `--foreign`, which for a payee frees its id.

**Cause.** A shared transaction's tag could refute a list of ids, but was never used to find one.

**Fix.** For a forgotten shared transaction, the salvage tries lists of the sent ids that fit its outputs, in the records' order, and takes the only one with its tag. An id that a tag shows, and that is called unpaid, is named in the error. The error for a tag that fits nothing no longer mentions `--foreign`.

**Tests.** `TestASharedTransactionsTagSaysWhichOfEqualRequestsItPaid` and `TestManyEqualRequestsOfSharedTransactionsAreFoundInTheOrderOfSending`. The tester's script needs the contest, which no longer arises. It was run without that step.

**Cost.** Up to 4,096 hashes for each such transaction. If the right list is not among them, the salvage refuses until the records have the order or the txids. A wrong list then fits by a chance of one in a million.
