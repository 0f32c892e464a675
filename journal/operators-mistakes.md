# Three losses that began with a guess

Each was a known issue with a test that was expected to fail. In each, the program had assumed something that only an operator could know.

## A backup beneath a missing mount

A signer made its backup's folder at the first save. With the mount missing, the backup lay on the host that it was to outlast, and health passed.

| option | verdict |
|---|---|
| The folder must exist, as a bucket must | An empty mount point exists. |
| It must be on another file system than the data | With the data on a volume of its own, the folder beneath the mount passes. |
| It must be a mount point | A container's bind of the unmounted folder is one. |
| A command marks it, and a signer writes to no other | Built, and removed. |
| **Ask `/etc/fstab` at the first save, and warn of the data's file system** | Chosen. |

**The first design** was `quorate backup init`, which wrote a marker file. It refused the file system of the data or of `/` without `--same-disk`, since it could itself run while the mount was missing. It caught mounts made by hand too, and needed no memory of earlier saves, which an empty disk forgets. A missing mount on a third local file system still passed.

Its price was misjudged as one command. The interface is `backup = "FOLDER"` alone, and a group waits when too few backups work. So operators who set only that stopped all payments, with every disk in order.

**The second design** takes the operator's intent from where it is already written.

- A used folder that has vanished is never made again.
- A first save is refused under a mount point that the table lists and that is not mounted. The signer reports `unbacked`, and tries again by itself. A table that is absent or unreadable lists nothing: refusing then would stall containers.
- Health, the log and `backup verify` warn while the folder shares a file system with the data. They don't fail, since a trial on one disk is a fair use.

A point counts as mounted if its device differs from its parent's, or, for a bind, if it is its source. The kernel's list of mounts would mislead: systemd binds each of `ReadWritePaths` onto itself, which puts a bare mount point on that list. Tests name a table of their own with `LIBMOUNT_FSTAB`. None mounts anything.

That leaves a stated limit. A missing mount that the table doesn't list (made by hand, by a systemd mount unit, or outside a container) can't be told from an intended local folder. It gets the warning only if the data lies on that file system too.

## Progress chosen during an outage

With all backups out of reach, operators could set `backup_required = false` and go on. The backups kept their claims to be current. Only the setting told a restore otherwise, and that is lost with the host.

| option | verdict |
|---|---|
| A mark beside the key | Lost with the host too. |
| `restore` always asks whether progress was chosen | Every runbook would have the flag, and whoever restores may not know. |
| A group that comes back from backups alone starts paused | Every sound restore would need five votes, and refusals would still be forgotten. |
| **The choice counts once the backup has an entry without a claim** | Chosen. `restore` no longer reads the setting at all. |

The disk remembers that its backup has the choice, so a restart in an outage goes on. It forgets that before any entry that makes a claim, and on a copied disk.

The price: operators who didn't choose in time can't use the setting to end a wait. They name new places instead, which also leaves them backed up.

That leaves abandoned backups. If all were left at one moment, while nothing could be written to them, they are byte for byte those of a group that waited and then lost its disks. No rule can restore the one and refuse the other. So this is a stated limit, with older copies of backups, and the way out is to restore from the places that were last in use. `TestBackupsThatWereAllLeftBehindKeepAPause` could no longer be set up. It now shows that the late choice frees nobody, and that a pause survives the move.

## A treasury that a salvage doesn't see

A folder may be older than a treasury. One that never had a coin has paid nothing, but it may have refused an id.

- The simulated ledger knew all along, since signers ask it to watch each new treasury. It listed only those with coins. It now lists all, and the salvage refuses.
- Bitcoin can't know, and no folder can prove that it is the latest. There `salvage` and `check` need `--treasuries`. A folder or a coin that contradicts the count still stops them.

Asking on both ledgers would have broken the documented salvage of 0.4.0, whose groups have one treasury. It would add only a treasury that was created while the simulated ledger was out of reach, in a group that never reached it again.

## Two smaller ones

**A sound restore logged `restored` as an error** for two seconds, and spoke of a salvage. Lowering the log's level would have left the alert and the answer to callers. A restored signer's status now says whether any peer has spoken against its backup. While enough backups may yet prove current, the phase is `recovering`. My first rule gave up once any five signers were heard. On real processes an empty signer heard four restored ones first, and still logged the error. Absent signers now count until some copy is known to be unfit.

**Removing `backup` brought all old records back, room or not.** Stopping at a full disk would be too late, since three full disks stop new requests. The signer now fetches them only while all that it lacks fit above the level at which the disk counts as low. Otherwise they stay with its peers, and health says how much is missing.
