# Backups beneath a missing mount

**Found by** an independent tester of backups; the third case was a stated limit. Health passed while backups went to the hosts' own disks. A restore from the real ones then lost a request and a pause.

| case | cause | fix |
|---|---|---|
| An older backup lies beneath the mount | The table was read only before the first save. | It is read for every run. The disk also remembers [which folder](abandoned-backups.md) it wrote to, and takes another only if that is new or a copy of it. That needs no table, and is checked before each entry. |
| A bind's source is missing | It passed for mounted, since a sandbox may hide the source. | It is judged by its device. A bind that is in place has its source checked. |
| `/etc/fstab` doesn't list the mount | Nothing else was asked, and an unreadable table listed nothing. | Mount units count, and an unreadable table is an error. No folder is made on the root file system if the data lies on another, or if the backup alone is under `/mnt` or `/media`. |

Refusing every folder on the data's file system [was tried before](operators-mistakes.md), and stopped groups whose disks were in order. A setting for "the root is meant" was not needed: making the folder by hand already says so for one that has vanished.

**Cost.** A host with its data on a volume and its backup on the root makes one folder by hand. Each entry costs a `stat` and a `statx`; their time was not measured.

**What remains.** A mount that nothing lists, over a folder on the data's file system or a third local one, looks exactly like an intended local folder at the first save.

**Tests.** Those in `objects/mount_test.go` and `mounts/mounts_test.go`, and `TestAnEarlierBackupBeneathAMountIsNotTheBackup`.

## Outside the data's tree

The usual host has its data in `/var/lib/quorate`, on the root. An unlisted `/backup`, `/srv/backup` or `/var/backups` still took the first save there.

A first save on the data's file system is now refused, unless it lies under the same top folder as the data, or in a temporary one. In `/var` the second folder counts. That replaces the rule for `/mnt` and `/media`. A trial that keeps both in one tree goes on as before, and so does a backup that exists.

**Cost.** An operator who means such a folder makes it by hand, once for each group.

**Test.** `TestAPathOnTheRootIsStrayUnlessAllIsThere`.

## Within the data's tree

An unlisted `/srv/backup` beside `/srv/data` still took the first save, since a trial on one disk looks the same. But the charter tells them apart well enough. The exception now holds only on regtest, whose coins are worth nothing.

Failing `health` for such a backup was not chosen: an upgrade from 0.5.0 waits for that to pass. On real processes, a testnet group of 0.5.0 with such backups upgraded one signer at a time, and paid throughout. A new one waited until the folders that `health` names were made.

**Cost.** Off regtest, a trial on one disk makes those folders by hand.

**What remains.** On regtest such a mount gets only health's warning. One over a third local file system gets none, on any network.

**Tests.** `objects/unlisted_mount_test.go` and `TestOnlyARegtestGroupsBackupIsATrials`.
