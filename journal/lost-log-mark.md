# Four signers without their logs' marks stopped the group

**Found by** us, as what was left of [lost batches](lost-batches.md). With the file `SYNCED` gone, a zeroed tail looked like the zeros that are written ahead. So a signer with every record whole ceased to be intact, and four such stopped the group for good.

**Fix.** Each sync writes the mark's stamp after the last record too, before the records' own fsync. The next record overwrites it. A stamp that stands at its own offset, after sound records and before zeros, therefore shows that nothing later was synced, and gives the bounds. A full segment gets none: losing the next file would leave it standing.

A second file for the mark would have cost a third fsync in each round.

**Tests.** `TestALogWithoutItsMarkIsBoundedOnlyIfItsEndIsWhole` loses the mark after each of 43 syncs, alone and with a zeroed, cut or removed tail. `TestFourSignersOutliveTheLossOfTheirLogsMark` was an expected failure, and now passes with history's mark gone as well.

**The first version missed history.** A healthy group never syncs a record of it, so it had no stamp, and our test's clean stop hid that. An independent tester killed four signers and removed only `history/SYNCED`, which stopped the group. Now a sync with nothing new, a new segment and a write in the background leave a stamp too: `TestALogThatHasSyncedNoRecordHasAnEnd`.

**Cost.** One write of 45 bytes in each sync of a log, and one fsync for each new segment.

**Left.** A signer that loses the mark and [the end stamp, or the way to it](needless-loss-of-integrity.md), still can't say how far it signed: `TestFourSignersOutliveTheLossOfTheirLogsMarkAndEnd` is expected to fail. Nor can one that died in the middle of a write, or has not run this release yet.
