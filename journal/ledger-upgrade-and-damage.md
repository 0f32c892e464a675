# One old flipped bit left a ledger that no release could start

**Found by** an independent tester of the core, on real processes.

**How it showed.** A node of 0.3.0 had a bad bit in an old transaction, never read it, and went on paying. The upgraded node exited on it at every start, and 0.3.0 then refused the folder's format. Every treasury on that node had stopped for good.

**Cause.** Both halves were new in this release. The conversion reads all of the history, to bring back dropped payments, and took any damage there for fatal. And the store raised the folder's format when it opened, before its owner had looked inside.

**Fix.** The conversion passes over a damaged entry, and logs it. What that entry paid stays as the earlier release left it. The store now lets its owner convert or refuse the state before it raises the format, so any other failure leaves the folder to the earlier release. The twin, a signer that refuses a ledger's folder, uses the same step.

**Tests.** `TestADamagedTransactionDoesNotStopAConversion` and `TestAConversionThatFailsLeavesTheFolderToItsRelease` each fail without their half. The tester's script passes.

**Left.** A folder of 0.1.0 has its coins worked out from the transactions, so it needs them all, and its store is converted as it opens. That case is expected to fail.

**Cost.** An account with a damaged entry skips the check of its count of spends.
