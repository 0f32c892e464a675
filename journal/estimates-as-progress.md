# A large file timed out during its estimates

**Found by** an independent tester of the books.

**Cause.** All of a file's estimates were one step, under one `--timeout`.

**Fix.** `Client.EstimateInParts` reports each answered call, which counts as progress.

**Cost.** None.

**Tests.** `TestEachAnsweredEstimateCountsAsProgress`.
