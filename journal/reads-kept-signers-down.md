# Steady reads kept every signer marked down

**Found by** an independent tester of the clients. After a firewall had forgotten a busy gateway's connections, its reads recovered, but its withdrawals waited out their 30 s.

**Cause.** The old calls timed out, and the Go client marked all seven signers down. Such a signer gets reads and no batches, until a probe succeeds. Each read that succeeded put that probe off.

**Fix.** A success puts a probe off only if the signer is not down. That costs nothing.

**Test.** `TestSteadyReadsKeepNoSignerDown`.
