# A restored ledger went unnoticed while the state had no hash of it

**Found by** an independent tester of the operators' tools. A group was upgraded from 0.1.0, and its address had no new entry. The ledger was restored to before a payment, and deposits took it past the old position. All seven stayed ready, and called the lost payment `confirmed`.

**Cause.** Reports of 0.1.0 have no hash, and a point without one is checked only by its position. A charter's opening position is the same, until the first report.

**Fix.** A signer whose applied position has no hash starts its stream one entry earlier, and stores that entry's hash as it does a notice's. Later streams must contain it.

**What is left.** The first reading is taken on trust, so a ledger that was restored before the upgrade, or before a signer's disk was emptied, passes at that signer.

**Test.** `TestSignersNoticeARestoredLedgerBeforeTheyHaveReportedAnEntry`. The tester's script asks for plan version 3, and passes once that is changed to 4. **Cost.** One entry and one sync, once.
