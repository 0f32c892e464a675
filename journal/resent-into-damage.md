# The payments that a conversion sends again stopped the node

**Found by** an independent tester of the core, as the twin of [the damaged transaction](ledger-upgrade-and-damage.md).

**How it showed.** A node of 0.3.0 had a bad bit in an old entry of deposits, and ran on. The conversion passed. Then it sent every old payment between treasuries again, the receiver looked one up in that entry, and the node exited. The payment stayed in the outbox, so that happened at every start.

**Cause.** I had mended the reads of the conversion, and forgot those that it only arranges.

**Fix.** For a damaged entry, a deposit takes the index's word that the txid is there. The index holds 64 bits of a hash of the account and the txid, so a new deposit would be dropped only by such a collision with that very entry. Damage in the index itself has no such answer. The conversion now reads all of it first, and a failure leaves the folder to the earlier release.

Refusing the transfer without stopping was rejected: whatever flushes that treasury's queue would fail for ever.

**Test.** `TestOldTransfersThatMeetDamageDoNotStopTheNode`. My first version passed without the fix, since the spent coin was still in memory; it now checks that the archive is asked. The tester's script passes.

**Cost.** One more pass over the index at the upgrade, which I didn't time. A node with a damaged index can't be upgraded, and stays on its release.
