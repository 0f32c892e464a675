# Anyone could forge a deposit

**Found** by an independent tester of the Bitcoin back end. A stranger paid a P2WSH script with the first 20 of a deposit address's 32 bytes. The group listed a deposit, and the audit passed. The next payment that picked the coin stayed `committed`, with the real coins beside it.

**Cause.** The index kept 20 bytes of each script's hash. Its comment assumed that a payer needs a script for the hash, and only a spender does.

**Fix.** All 32 bytes decide, in a scan, for outputs that wait for a wider range, and in the mempool. `audit` lists each lookalike that a treasury has counted. [A separate entry](lookalikes-and-old-groups.md) has the upgrade and the way out.

**Cost.** The index has format 3, so each signer and command scans from the starting block once. Each address and each unclaimed output takes 12 bytes more. An audit now always waits for its node, and reads the feed once.

**Tests.** `TestOnlyAWholeScriptMakesACoin` changes each of the 32 bytes, in deposits, change, a coinbase and early payments. It found 86 deposits on the old code, where there is one.
