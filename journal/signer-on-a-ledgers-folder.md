# A signer wrote over a ledger node's folder

**Found by** an independent tester of the operator's tools.

**How it showed.** A stopped node's folder lay where a group's belongs. `init` founded the group in its place, and a plain start copied a peer's state over it. The ledger was gone.

**Cause.** Both use one kind of store, and a signer took a state without its own keys for an empty one. The node already refused the reverse.

**Fix.** Founding, a start and a salvage refuse a state with the node's format mark. Refusing any state with unknown keys was rejected, since a damaged or half-copied one of a signer must still be repaired.

**Test.** `TestALedgersFolderIsNeitherFoundedNorStartedOn`. The tester's two cases pass on real processes.

**Cost.** One read at a start.

**Afterwards.** `init` named the cause, but added its usual "just start the signer". It no longer does, and the test checks that. A refusal also raised an earlier release's ledger folder to format 3, until [the check moved before that](ledger-upgrade-and-damage.md).
