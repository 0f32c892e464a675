# A start on damaged logs replaced the backup

**Found by** an independent tester of backups. Damage took a block from all five disks that had it. The signers started, waited for the block, and meanwhile saved their damaged logs over the backups, which had the last copies.

**Cause.** `spares` looked through pending gaps to the integrity that the signer had before them.

**Fix.** A signer with gaps neither writes its backup nor lapses.

Sparing alone would have let it serve an own block that never reached the backup. Withholding all its own blocks could starve peers that have gaps too. Only the last one can be unreleased, so it reads the backup's last round, and withholds that block unless the backup has it.

**The same mistake elsewhere.** A save skipped a settled segment that was damaged on the disk, and the sweep then deleted the backup's sound copy from before it settled. The save now moves that copy to the archive.

**Beside it,** from the same tester's leads: a suspension dropped the backup's jobs of that turn, so a survey or a refill never ended. They are kept now.

**Cost.** A signer doesn't fill its gaps from the backup by itself. If no peer has the block, the operators restore.

**Tests.** `TestLogsWithGapsNeitherReplaceNorVoidTheBackup`, `TestAMemberWithGapsServesItsLastBlockOnlyIfTheBackupHasThat`, `TestASaveKeepsASegmentThatIsDamagedOnTheDisk` and `TestASuspensionDropsNoJobOfTheBackup`.
