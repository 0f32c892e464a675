# One zeroed sector of a volume at four signers stopped the group

**Found by** an independent tester of the core, who zeroed the first 512 bytes of the only volume. Each signer set its disk aside, since the salvage knew a volume only by its first header.

**A first fix was not enough.** The [walk past damage](short-volume.md) kept the disks, and the script still failed. A sector holds several small batches. Any of them might have said that the signer had gaps or had halted, or might hide that its state had gone back. So all four ceased to be intact, and three can't level anybody.

**Fix.** Both doubts are removed.

- The few keys that only this signer knows are *vital*. A sync that covers a change of one also flushes the index, so it is in two files before anybody relies on it. The index records that this rule was kept, since earlier releases don't keep it.
- A state that has gone back is then no worse than a gap: the logs may no longer lead on from it. The store bounds it by the logs' highest round and the signer's own last one, and the signer is intact again once it is back there.

The point of the last notice changes too often to be vital. It serves only to notice a ledger that went back, and is lost as with an empty disk.

**Tests.** `TestLostBatchesTakeNoVitalKeyAndAreBoundedLikeAGap`, `TestBatchesOfAnUnguardedRunAreForgotten`, and `TestFourSignersOutliveTheLossOfTheirVolumesLastSector` on real disks. The tester's script passes. So does the one for a [lost volume](lost-volume.md), changed to remove, cut or zero the newest volume at four signers.

We then harmed one random file at each of four signers of a real group, 92 times: a flipped bit, a zeroed sector, a cut or a removal, but never a log's whole mark. All seven were ready again each time. Once a signer set its disk aside, having lost its only volume. That is now rebuilt too: `TestTheOnlyVolumeIsLost`.

**Cost.** One flush of the index when a signer's integrity or halt changes, and at the first start of this release.

**Left.** A signer that loses both [the tables' vital keys](needless-loss-of-integrity.md) and later batches still can't vouch for itself. The loss of a log's whole mark was [mended later](lost-log-mark.md).
