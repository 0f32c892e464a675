# A torn batch that outlived one rebuild was damage in the next

**Found by** an independent tester of the store. Four signers, one at a time, lost power in a checkpoint's sync and had one bad bit in a table. All were repaired. One more bad bit in a table at each then stopped the group for good, though no synced byte of a volume was harmed.

**Cause.** A rebuild changes no old volume, so the torn batch stayed, and the new volume's first batch took its number. The next rebuild took the torn one for synced, and the real one for lost.

**Fix.** A batch can't have been synced if a later volume begins with its number, or a lower one. A volume that holds only such batches doesn't start a replay either.

**Test.** `TestABatchThatWasTornBeforeARebuildIsNoDamageInTheNext`. The tester's script passes. It costs nothing.
