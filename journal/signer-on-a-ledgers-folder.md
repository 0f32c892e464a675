# A signer wrote over a ledger node's folder

**Found by** an independent tester of the operator's tools.

**How it showed.** A stopped node's folder lay where a group's belongs. `init` founded the group in its place, and a plain start copied a peer's state over it. The ledger was gone.

**Cause.** Both use one kind of store, and a signer took a state without its own keys for an empty one. The node already refused the reverse.

**Fix.** Founding, a start and a salvage refuse a state with the node's format mark. Refusing any state with unknown keys was rejected, since a damaged or half-copied one of a signer must still be repaired.

**Test.** `TestALedgersFolderIsNeitherFoundedNorStartedOn`. The tester's two cases pass on real processes.

**Cost.** One read at a start.

**Afterwards.** `init` named the cause, but added its usual "just start the signer". It no longer does, and the test checks that. A refusal also raised an earlier release's ledger folder to format 3, until [the check moved before that](ledger-upgrade-and-damage.md).

## If the folder is damaged

Another independent tester of the core started a signer on a folder that its node had rightly refused. The signer went past the damage before it looked for the key. With a bad batch it then refused, but the node afterwards started without five confirmed coins. With a bad table the key was lost, and the signer copied a peer's state over the ledger.

**Cause.** The only mark was inside the store, and opening a damaged store changes it.

**Fix.** A node leaves an empty file, `current/LEDGER`, and a signer looks for that first. For an earlier release's folder, which has none, the node refuses a state that was repaired with losses.

**Tests.** `TestASignerDoesNotRepairALedgersDamagedFolder` and `TestANodeRefusesAStateThatWasRepairedWithLosses` fail without their halves. Both of the tester's cases pass.

**Left.** An earlier release's folder that has lost the table with its key can't be told from a signer's. A tester of the fix showed that for 0.2.0 and 0.3.0, and `TestASignerDoesNotRepairAnEarlierReleasesDamagedLedger` is expected to fail.
