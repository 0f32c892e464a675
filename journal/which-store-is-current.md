# Three more old backups that passed for current

**Found by** an independent tester of the operators' tools. In each a restored group went on by itself, called an acknowledged id `unknown`, and paid a cancelled one.

| trigger | cause | fix |
|---|---|---|
| New backup disks are mounted at the same path, and the old ones are later restored. | `BACKUP-` and `LEFT-` files were named for the setting, so no move showed. | They are named for the store's identity too. A store counts as told only if it has that identity. |
| Unreachable backups are moved, and the keys' folder is read-only, as under the shipped unit. | The mark went only among the data, which is lost before any restore. | A store counts as the backup only once each earlier one is told, or marked beside the key. |
| Folders from a drill of `backup restore` are started later, with a new backup. | A restored folder kept its claim for ever. | Each start reads the source again. Unless a restore would give the same claim now, the folder is a plain copy. |

A store that doesn't count yet is a backup that fails. So the rule for lapses holds: the signer goes on if four peers record that, and waits otherwise. The mark also comes before the first whole entry now, where it used to follow it.

| not chosen | why |
|---|---|
| Let the unit write to `/etc/quorate` | The service could replace its own charter and settings, and containers would gain nothing. |
| Only warn of a mark that is missing | The group would go on. |
| Mark the present store | A key with an older mark would void the true backup. |
| Keep the claim while the source is out of reach | A source that is lost for good looks the same. |

**Cost.** With read-only keys and an old store that is gone, the operator deletes or makes one file, which `health` names. That holds for a backup's folder that was deleted and made anew, too. If the backup is out of reach at a restored folder's start, that needs four originals or a second restore. Such a start can wait 20 s for each store.

**What remains.** [Keys that come back without their marks](what-no-signer-can-tell.md#left-backups-beside-bare-keys).

**Tests.** `test/backup/stale_test.go` and `host/backup_places_test.go`.

## A second name broke the backup

An independent tester of this fix gave seven backups a second name, beside read-only keys. Health passed, and none of them could be restored.

The signer told the old name that it was left, before the new run had a whole entry to show that the store was in use. That replaced the run's first entry, if the logs were long enough to have made one. A run that has told an earlier store now ends, and the next begins from what the store holds. That costs a second pass over the state (`TestAStoreCountsOnlyOnceTheLastIsMarkedBesideTheKeyOrTold`).

## Out of reach since before the upgrade

The same tester upgraded from 0.5.0 while all backups were away, and then moved them. The old ones got no mark, since a place was noted only once it had answered.

A start now notes the place that 0.5.0 last used, with no identity, if the setting still names it. Its mark voids only a backup that 0.5.0 wrote last, restored under that setting (`TestBackupsOf050ThatThisReleaseNeverReachedDoNotPassForCurrent`). A move in the very restart that upgrades still leaves no mark: that release stored only a hash of the place.

## Still open: two more ways for backups of 0.5.0

An independent tester of that last fix found it incomplete. All backups are away from before the upgrade, new ones take over, and the old ones are later restored. No file is lost. In both ways the group forgot an acknowledged id, which then paid another address. Release 0.5.0 has no marks, so this is no regression.

| trigger | cause | expected failure |
|---|---|---|
| New disks take the old ones' paths. | `Adopt` forgets the note with no identity once any store answers there, even an empty one. There is no mark and no warning. | `TestAnUnreachedDiskOf050IsMarkedWhenAnotherTakesItsPath` |
| The old disks return at other paths. | The mark is named for the old address, and `read` looks only for that of the present one. | `TestUnreachedBackupsOf050DoNotPassForCurrentAtAnotherPath` |

No fix was tried: they were found too near the release to test one. One for the first must also keep `Leave` from removing the mark. With no identity to check, it would find the new store in use, and take the old one for told. The test checks both steps.
