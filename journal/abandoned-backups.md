# Abandoned and copied backups passed for current

**Found by** a review of the stated limits. A group that was restored from backups of one earlier moment went on without its later requests and pauses.

**Cause.** An entry's claim to be current named no place, and a signer that moved its backup left the old claim standing.

**Fix.**

- Each entry names its store: a bucket and prefix, or the inode number and time of birth of the folder `log/`. Anywhere else it restores as a plain copy, and `verify` says so. A folder may be renamed, or mounted elsewhere. The name is one more fact, so the format is unchanged, and entries of 0.5.0 keep their claims.
- A group's folder has a file `BACKUP-…` for each place that it has used. Once the new backup is whole, or the signer may go on with none, it adds an entry without a claim to each old one, and deletes the file. It tries until that works, or the operator deletes the file.

| choice | why |
|---|---|
| Not the folder's path | A restore often mounts the disk elsewhere, and a copy can be put at the same path. |
| Not the bucket's endpoint | One server has many names, and a wrong guess would void all backups. |
| Add an entry, and don't rewrite the last | A second writer then collides and begins again. A rewrite would break its chain unseen. |
| Skip a place whose last entry is this run's | The old setting may be another name of the present store. |
| Don't wait for the old place | Naming another is the way out when all are lost. |

**Cost.** A backup that was copied by hand needs four originals or the operators' word. So does one on a file system that numbers its inodes anew at each mount.

**What remains.** Backups that were all left at one moment and never reached again are byte for byte those of a group that waited. Images, files rolled back within the folder, and a bucket of the same name at another server keep their identity. A signer that starts empty, or gets its new place in the same restart as its upgrade from 0.5.0, doesn't know the old place.

**Tests.** `TestBackupsThatWereAllLeftBehindKeepAPause` restores from the old places again. Also `TestCopiesOfBackupsFromOneMomentDoNotPassForCurrent`, and `origin_test.go`. `TestBackupsThatWereLeftAndNeverReachedAgainDoNotPassForCurrent` is expected to fail.
