# One bit in a table stopped any group but a young one

**Found by** an independent tester of the store. One flipped bit in the footer of the newest table, at four signers, left the group at "level with 3 of the 4 witnesses needed" for good. It took signers that had freed a volume, or a group from 0.1.0. Our own 92 trials had all been on young groups.

**Cause.** A rebuild drops every unchecked key that a lost table may have changed, and gets it back from the latest unbroken run of volumes. The key that says a signer is intact is written once, in the first volume. A stored halt would have been dropped in the same way.

**Fix.** Each start and each new volume writes the vital keys again, and the checkpoint's epoch.

**Test.** `TestVitalKeysOutlastTheTablesAndTheirFirstVolume`, for keys that this run or an earlier release wrote. The tester's script passes for a group from 0.1.0.

**Cost.** One batch of a few hundred bytes for each volume and start.

**Left.** A lost table together with lost batches in the newest volume still costs a signer its integrity. For older ones see [the sequel](old-scars.md).
