# A short volume, or a header with several bad fields, cost the whole disk

**Found by** an independent tester of the disks, who cut 100 bytes off the newest volume. The header was a known limit.

**Cause.** The rebuilt state got the old mark, and was replayed as at any start. So it stopped at the same place, with the same error.

**Fix.** The salvage walks the volumes itself, counts the batches that are lost, and begins a new volume after the highest number. One lost batch makes the state suspect. With more, the signer keeps its data, and [makes up for them as for a gap](lost-batches.md).

A batch is sound if either checksum in its header fits. Failing that, it ends where its changes lead to the next header. Only after that does the salvage search for a header. A liar's stowed block could hold one, so what is found by searching may set only keys that the audit checks.

**Tests.** `TestAShortVolumeCostsOnlyItsEnd`, `TestAHeaderWithManyBadFieldsCostsAtMostItsOwnBatch`, `TestABatchInsideADamagedOneSetsNoUncheckedKey`. The tester's script passes, with one signer and with four.
