# Backups that were left and never reached again passed for current

**Found by** the fix for [abandoned backups](abandoned-backups.md), as what it left open.

**Cause.** Only the old backup itself and the data folder knew of the move. One was out of reach, and the other is lost before any restore.

**Fix.** If a signer can't tell an old place that it was left, it writes `LEFT-…` beside its key and among its data. A restore from that place then gives a plain copy, and says why. The mark goes once the place is told, or is in use again. It names the left place and not the present one, so a stale or lost mark doesn't void the backup that followed.

Health's advice to destroy the old backup could also mean the live one, after a FUSE path or a bucket's endpoint was renamed. The signer can't tell that from a move to a copy, so the advice now names both cases. By reading, it doesn't retire the live one: the last entry there is of its own run.

An independent tester of the backups followed that advice for a bucket under a second endpoint, and a restore then made copies of seven live backups. A restore now goes by [the name in the last entry](one-kind-of-mark.md#one-backup-under-two-names). The signer doesn't remove a mark when `BACKUP-…` vanishes: a backup that was wrongly thought destroyed would then pass for current.

**Cost.** Two small files.

**What remains.** If the keys come back from an earlier copy too, all that a restore sees is as in a group that waited for its backups and lost its hosts. That group must come back. The only other rule is to wait for the old place before going on, but moving the backups is the documented way out of exactly that wait.

**Tests.** `TestBackupsThatWereLeftAndNeverReachedAgainDoNotPassForCurrent`. `TestLeftBackupsDoNotPassForCurrentBesideBareKeys` is expected to fail.
