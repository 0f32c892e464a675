# A charter for Bitcoin spoilt a fleet's folder

**Found by** an independent tester of the runbooks. No program could read the directory afterwards.

**Cause.** `fleet place` gives every group a simulated ledger, which a directory refuses for such a charter.

**Fix.** The survey refuses the charter, before anything is written.

**Cost.** None.

**Tests.** `test/cli/bitcoin-in-fleet.txtar`.
