# Damage that had been repaired counted again at the next fault

**Found by** an independent tester of the core. Four signers lost the last sector of a volume, one at a time, and each repaired that. Thousands of payments later one bit flipped in a table's footer at those four, and the group stopped for good, with too few intact.

**Cause.** A repair leaves the old volume as it is. A rebuild after a lost table replays the latest volumes, met the same lost batches, and no longer had a table to say that they took no vital key.

**Fix.** Each start and each new volume already [wrote the vital keys again](freed-vital-keys.md). That batch now also deletes those that are absent, so it says all about them. Batches that were lost before a sound one of that kind count as a gap, and the signer stays intact.

It can't make a signer intact wrongly. The batch holds what the signer knew at that time, with any flag that an earlier repair raised, and every later batch has been read. One that was found by searching doesn't count, since a liar could have made it up.

**Test.** `TestBatchesThatWereLostBeforeARepairCostNothingAtTheNext`, which also checks that later losses still count. The tester's script passes with a zeroed sector, a cut volume and a removed table. In 480 random pairs of damage, no wrong vital key went unflagged.

**Cost.** About 100 bytes more for each volume and start.

**Left.** Lost batches in the newest volume that no start has had to replay cause no rebuild, and so no new volume. They count until that volume is full.
