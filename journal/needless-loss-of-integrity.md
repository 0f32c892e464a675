# Three kinds of damage cost integrity for no need

A signer that may have forgotten something of itself is not intact, and four such stop the group for good. That errs on the safe side: it signs nothing until four intact peers have levelled it. So none of this touched promises 1 to 4. But in three cases the disk still showed all that the signer had to know.

| damage | found by | cause | fix |
|---|---|---|---|
| One bit in the first stamp of a mark of 0.3.0 | An independent tester of the store | The second stamp may be [behind](stale-second-stamp.md), so it was ignored. | It stands in if the damaged stamp has the checksum that it implies, or differs from that stamp in one byte. |
| A log's mark, and any record of its last segment | Us | The end stamp was looked for only where the sound records stop. | The salvage follows the records' lengths, past bad checksums. |
| Several batches, and any block of any table | Us | One lost range of keys voided the tables' word on the vital keys. | Only a range that has such a key does. |

**Why these are safe.**

- A later first stamp has another size, and so another checksum. To pass for the earlier one, damage would have to hit most of those 32 bits exactly. Equal numbers alone would not do: one bit can turn a size into an earlier one.
- An end stamp still has to name its own place, with only zeros after it. We don't search for one: a liar's block can hold a stamp, and a zeroed tail would then make that the last.
- A sync puts each change of a vital key in the tables. Whether those have lost some page changes nothing about that. The audit checks the pages.

**A trap.** To make up for a damaged table the rebuild replays old batches. One of those can set a vital key whose later change is in a lost batch. With only the narrower condition, the signer would have gone back to an old integrity. So the tables' values are put back after each batch that the tables already cover.

**Tests.** `TestTheFirstStartOnFormat2OutlivesAFlippedBitInTheMark`, `TestADamagedRecordDoesNotHideTheEnd` and `TestLostBatchesBesideADamagedTableTakeNoVitalKey` fail without their fixes. `TestADamagedFirstStampDoesNotVouchForAStaleSecond` and `TestAStampWithinARecordIsNoEnd` guard the other side. The tester's script passes for the mark. With 1.5 million coins, a bit in the middle of the largest table and the last 16 KiB of the volume at four signers stopped a real group before, and doesn't now. In 480 random pairs of damage to a table and the volumes, no wrong vital key went unflagged.

**Cost.** None.

## What can't be mended

| damage | another past that leaves the same disk | expected to fail |
|---|---|---|
| The mark, and the log's tail with its end stamp | The signer signed one more block, which lay in that tail. | `TestFourSignersOutliveTheLossOfTheirLogsMarkAndEnd` |
| The tables' vital keys, and the last batches | One of those batches said that it was not intact. | `TestFourSignersOutliveTheLossOfTheirTablesAndLastBatches` |
| An earlier release's mark | As the first: such a log has no end stamp, and ends in zeros. | `TestTheFirstStartOnFormat2OutlivesTheLossOfTheMark` |
| Several batches of an earlier release | As the second: it put no vital key in the tables. | `TestTheFirstStartOnFormat2OutlivesLostBatches` |

So no such signer can vouch for itself. Nor can four of them level with all the other three: those four and one liar are a quorum, which may have acknowledged a request or signed a template that the two honest ones never saw. A third copy would only move the limit by one fault.

One case of the first kind is a choice: a damaged length hides an end stamp that is still there, for the reason above.

The tester's script still fails for the volume. It fails in the same way if 0.3.0 itself starts on those folders, so the upgrade adds no risk. If the four are damaged and upgraded one at a time, as the runbook says, it passes.
