# A ledger node could not rebuild a damaged index

**Found by** us, while mending the signers' salvage. One bad table or manifest kept a node from starting, although its volumes held every entry.

**Cause.** A signer's salvage may lose data, since the signer checks the result against a certificate and fetches what differs. A node can do neither, so it never called it.

**Fix.** An exact salvage, which refuses unless nothing is lost. Either the manifest and all its tables can be read, or the index is made from the volumes alone, which must then hold every batch from the first. It never mixes doubtful tables in: one that was replaced could bring back a spent coin. Every value is read before the swap. A node does that when its start meets damage, and when it stops on damage, since the next start might not read that part.

**Tests.** `TestAnExactSalvageLosesNothingOrRefuses` harms each file in four ways, before and after volumes are freed. `TestANodeRebuildsADamagedIndex`, `TestANodeThatHasLostEntriesDoesNotStart`. `TestANodeThatStopsOnDamageRebuildsItsFolder` covers the rebuild at a stop, with real damage and an injected cause.

**The first version lost entries.** It also went on without the state's mark. An independent tester of the tools removed that and emptied the newest volume: the node said that it had lost nothing, and served an older history, where 0.3.0 refuses. We had seen that case and let it pass as two faults, which was wrong for a step that claims to be exact. It now refuses without the mark: `TestANodeThatCannotTellWhetherItHasLostEntriesDoesNotStart`.

**Left.** Once a node has freed a volume, that volume's small values are only in the index, so a lost table is lost data. The node then refuses as before.
