# Folders from before the cut founded a second history

**Found by** a review of the upgrade's warnings. Five folders of 0.4.0 that were started after the upgrade went through the cut again, and forgot all since.

**Cause.** They have no seal, and only a running peer's certificate showed that they were old.

**Fix.** A signer that opens a disk past the cut writes `UPGRADED-…` beside its key and among its data, as `ENDED` is written. That includes disks that 0.5.0 upgraded. Beside either file, a used disk from before the cut is a copy.

**Cost.** Two empty files, for old charters only. If both are lost, nothing can tell.

**Test:** `TestFoldersFromBeforeTheCutFoundNoSecondHistory`.
