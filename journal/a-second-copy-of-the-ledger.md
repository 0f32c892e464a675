# One bad bit cost the simulated ledger confirmed data

**Found by** an independent tester of disks, and [first only confined](ledger-history-damage.md). Damage to a node's coins, outbox or last writes stopped it for good, and no feed could pass a damaged entry.

**Cause.** The node had one copy, and no peer.

| option | why not |
|---|---|
| Store each value under two keys | Both lie in one batch, so damage to the last writes, a volume's length or the sync mark takes both. |
| Copy only the entries and the outbox, and derive the rest | Watched ranges, holders and the faucet's bindings can't be derived, and each new kind of key would need a decision. |
| Log every batch, and replay the log | The log also keeps each page that was ever rewritten. |
| **Two whole stores** | Chosen. It knows nothing of the keys. |

None of the others was built.

**Fix.** Package `mirror` writes each batch to both stores, and syncs them side by side. A crash can leave one a few batches behind, so a batch's keys stay listed until both have synced it, and a start copies just those. A bad value is replaced from the other store. A store that can't be rebuilt with no loss is set aside and copied anew, but only after all of the other has been read. The ledger's format rises to 5, since 0.5.0 would write to one copy alone.

**Cost.** Twice the disk and the writes, and one pass over the data at the first start.

**What remains.** Nothing scrubs the second copy. If it has a bad value when the first is lost whole, the node stays down. A value that was bad before the upgrade stays bad.

**Tests.** `TestANodeLosesNothingToDamageInOneCopy`, `TestACopyThatWasPutBackAloneIsReplaced` and `TestBothStoresHoldOneSyncedStateAfterAnyCrash`. The tests of a node that must refuse to start now damage both copies, and the test of a later format names 6.
