# One bit in the state's sync mark cost the whole disk

**Found by** an independent tester of the disks. With one bit flipped in `state/SYNCED` at four signers, those set their disks aside, and the group stopped for good, with every page whole.

**Cause.** The salvage began by reading that mark, and returned its error.

**Fix.** It goes on without the mark. If the volumes are sound to their last byte it takes their count, and the signer stays intact. Any byte beyond that, even a zero, may have been a synced batch, so the signer then levels like one that has forgotten.

**Twins.** A `FORMAT` that names no format, or format 0, is written again: each part has versions of its own. A digit that flips to a higher one was [mended later](flipped-format.md). Both stamps of a log's mark lay in one sector, so the second is now repeated in the next. Earlier releases read such a mark's first stamp, but not its bounds.

**Tests.** `TestDamageThatLeavesTheDataWholeLosesNothing`, `TestALostSectorOfTheMarkCostsNothing`. The tester's script passes, with four signers and with seven.

**Cost.** The mark's fsync writes two sectors in place of one. A log whose whole mark is gone still makes its signer level again, since a zeroed tail then looks like the zeros that are written ahead.
