# A backup is the witness, and a command makes its folder

## A disk that was rolled back

An image of a disk has the same inodes and seals as the disk had, so it can't tell that it is old. With three such, a group forgets what left no trace on the ledger. Seals, tripwires and milestones had each narrowed that. A backup already ends it: it is written before any block is sent, and a signer [signs nothing while it is ahead](no-restore-without-a-word.md#a-backup-that-is-ahead). So off regtest a signer now needs one, and no further detector was added.

`backup_required = false` is refused there too. Such a signer goes on when its store is out of reach, and the store then shows nothing.

| where to refuse | |
|---|---|
| In loading the configuration | Audits, salvage and `backup restore` load it too, and must work on an old file. |
| When a group opens its folder | Marks and conversions may be written by then, and the host's other groups would have started. |
| **Before the process does anything, at a reload, and in `config check`** | Chosen. A test compares every file before and after the refusal, and then runs 0.6.0 on them. |

The price is that a group waits while four stores are out of reach. The way out needs no switch: any one of those operators gives its signer an empty store, and then the other three can lapse. A test takes that way, and then restores the group from the new stores.

What is left: a signer whose backup is out of reach at its start goes on once four peers have recorded that, or if it had lapsed before. Its disk is then unchecked. That counts as losing writes from both the disk and the backup.

## A folder beneath a missing mount

A signer made its backup's folder at the first save. If the disk was not mounted, the backup landed on the disk beneath. `/etc/fstab` shows that only if it lists the mount. `mounts.Stray` guessed the rest from file systems and top folders, with an exception for regtest. It missed a third local disk on any network, and the exception itself.

Now `quorate backup init` makes the folder, and the signer never does. The guess is gone. The folder that counts is the member's own, two levels down, because the configured one may be the bare mount point. Earlier releases made that same folder, so they need no step.

The command can be run with the disk unmounted too. It refuses if the table lists the mount, and otherwise warns of the root's or the data's file system. I did not make that a refusal, which would be the same guess with a flag to override it. The mistake also no longer stays hidden: once the disk is mounted, the signer finds no folder, and its health fails.

`quorate init` doesn't make the folder. It runs only at a group's founding, and a backup can be added or moved at any time.
