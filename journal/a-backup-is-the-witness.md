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

### Two ways past a current backup

A review found both in the simulation, with three old disks beside the two signers that had missed a request. No backup had lost a write.

**A backup that is slow at the start.** The first version let such a signer go on after 1.2 s if it had lapsed before, or once four peers had recorded a lapse, and called that a loss from both disk and backup. With backups that took two seconds to answer, the group forgot a committed request. By the time they did answer, the new history had passed their rounds.

| option | verdict |
|---|---|
| Sign nothing until the backup has answered | Reasoned only. A signer could then never restart while its store is down. |
| **Such a signer is nobody's intact peer until it is level** | Chosen. It needs four peers that have read their backups or recovered, as a copy does, and no new message. A group still restarts with three stores down. Five signers, of which two have started so, wait for a sixth. |

**A disk that lacks only three rounds.** A backup may be a little ahead of a sound disk, since both are written at once. The allowance was two rounds past the disk's top plus one, and a request takes just three from its block to its acknowledgement. Sixteen moments of a quiet group all passed, because the old disks either held the request or were four rounds behind. It took disks that had each other's blocks of the request's round, but not that one. The allowance now counts from the top.

A statement can still attest an epoch a moment before the next block is signed, and so within the allowance. [A trace in each entry](a-backup-is-compared-by-content.md) ends that.

## A folder beneath a missing mount

A signer made its backup's folder at the first save. If the disk was not mounted, the backup landed on the disk beneath. `/etc/fstab` shows that only if it lists the mount. `mounts.Stray` guessed the rest from file systems and top folders, with an exception for regtest. It missed a third local disk on any network, and the exception itself.

Now `quorate backup init` makes the folder, and the signer never does. The guess is gone. The folder that counts is the member's own, two levels down, because the configured one may be the bare mount point. Earlier releases made that same folder, so they need no step.

The command can be run with the disk unmounted too. It refuses if the table lists the mount, and otherwise warns of the root's or the data's file system. I did not make that a refusal, which would be the same guess with a flag to override it. The mistake also no longer stays hidden: once the disk is mounted, the signer finds no folder, and its health fails.

`quorate init` doesn't make the folder. It runs only at a group's founding, and a backup can be added or moved at any time.
