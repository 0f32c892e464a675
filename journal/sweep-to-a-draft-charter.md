# A sweep went to a charter that nobody ran

**Found by** an independent tester of the operator's tools.

**How it showed.** Operators swept with a draft of the successor's charter, and another was founded from the same cards. Treasury 0's funds arrived, and every other treasury's reached no group. A sweep with the right charter then said "In force". On Bitcoin it happened even while the right successor ran.

**Cause.** Further treasuries' addresses follow from the whole charter, and the sweep compared only treasury 0's, which follows from the keys.

**Fix.** For several treasuries, `sweep` and `move` ask the successor's signers whether they run this charter, and need a quorum. The sweep also compares the successor with the one in the group's history. A successor on another network is refused too: testnet and signet write addresses alike, so the address didn't show that.

| option | verdict |
|---|---|
| The ledger's note of who holds an address | Bitcoin has none. |
| A file that `init` signs | It outlives a founding that was given up, and would be copied along with the stale draft. |
| **Ask the signers** | Chosen. Old operators have no key there, so the call needs none, and only confirms a fingerprint that the caller has. |

**Cost.** The old operators need the successor's directory, and must reach its API. Nothing keeps its operators from discarding a charter after the sweep. An audit still follows only treasury 0's sweep.

**Tests.** `TestASuccessorTakesOverASecondTreasury` on btcd, `TestASuccessorIsOnItsPredecessorsNetwork`, and in `test/cli`, `succession-of-many.txtar` and `salvage-of-many.txtar`.
