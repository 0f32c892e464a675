# `fleet start` failed on a ledger host with no treasury

**Found by** an independent tester of the operator's tools.

**Cause.** A node with TLS gets its key with its first treasury, and the start read it regardless.

**Fix.** Such a host waits, and starts at the SIGHUP that follows its first treasury. Making the key earlier was rejected: no directory would pin it, so a copy of the folder without secrets would make another.

**Test.** `TestASpareLedgerHostWaitsForATreasury`. The tester's case passes on real processes.

**Cost.** None.
