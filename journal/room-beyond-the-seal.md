# The seals' notches made copies of sound folders

**Found by** an independent tester of the disks. On ext4 with `fast_commit`, 2 of 37 power losses left a group `restored`.

**Cause.** A [notch](notched-seals.md) was two unsynced steps, a length and an attribute, and that option doesn't keep them together. Notches also missed `rsync -X --inplace`, and a power loss could undo them.

**Fix.** The notches are gone. An open disk's seal has 32 KiB reserved beyond its end, and its text says so. Both are synced before the seal gets its name. `cp`, `tar` and `rsync` truncate a file that they write into, which frees the room, and none of them reserves it again. A seal that claims room and has none is a copy's. Damage that shortens a seal takes the claim too.

Each round also gives the seals a random time of modification, or `rsync` would skip them. Nothing reads that time, so no order of steps can make a false copy.

| option | median wait, ms | p99, ms | verdict |
|---|---|---|---|
| Notches | 38, 33, 38 | 61, 70, 78 | False copies. |
| Notches, and an fsync a round | 47, 38, 44 | 86, 65, 71 | It still missed `rsync -X --inplace`. |
| A new seal in each round, synced with its folder | 44, 55, 45 | 125, 98, 150 | It should leave no gap, but nearly doubles the tail, and a tool that copies a running folder would keep meeting a replaced file. |
| The birthmark in the attribute's name | | | Not built. The tester also saw a true attribute one byte ahead. |
| The room in the log's `SYNCED` file | | | Not built. `rsync` can't skip that one, but a truncated mark on four disks would stop the group. |
| **The room in the seal** | | | Chosen. It adds no sync. It then moved to [a file of its own](tripwires.md). |

The figures are of three runs each of `quorate bench --rate 200 --duration 8s`, on four cores of a busy virtual machine with ext4. The extra syncs were of one seal, and ran beside the log's.

**Tried on real processes.** No false copy showed in 127 power losses with `fast_commit`, or in 31 on XFS. Three other runs ended because the kernel would not mount an image again, as also happens under 0.5.0. Copies from just before a power loss were put back on ext4 and XFS, and after a kill on Btrfs, with `cp -a`, `tar --overwrite`, `rsync -aX --inplace` and `rsync --delete`. All showed, and `chown -R` made none.

**Cost.** Two system calls a round in place of twelve, and 64 KiB for each running group.

**What remains.** A power loss can undo the last second's times. If a seal then has its copy's time, `rsync` skips it. A file system that reserves no room shows only replaced files.

**Tests.** `TestACopyThatIsPutBackWithItsAttributesKnowsThatItIsOne` was expected to fail. Also `TestACopyFromJustBeforeAPowerLossKnowsThatItIsOne` and `TestATripwireThatIsCutShortMakesNoCopy`. `TestACopyThatRsyncPutsBackAfterAPowerLossKnowsThatItIsOne` is expected to fail.

## Overlayfs

The same tester found that a remount made copies, if the layers lie on two file systems and `xino` is off. Folders are then numbered in the order of look-ups. On overlayfs, a data folder or a backup's is now known by its time of birth alone (`TestARenumberedFolderIsKnownByItsBirth`). The number is still stored, for release 0.5.0.
