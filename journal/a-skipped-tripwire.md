# A copy was put back around its tripwire

**Found by** the fix for [tripwires](tripwires.md), as what it left open. A running folder is copied with `rsync`, the group refuses a request, and the power fails within the second. `rsync -c` puts the copy back, and the group says `ready`.

**Cause.** The power loss undid the tripwire's unsynced changes. It then equalled its copy, so `rsync` skipped it, and rolled back the log beside it.

**Fix.** The tripwire in `blocks/` holds the log's length in place of a random number, and is synced with the log's mark. If a program puts it back, it trips as before. If it is skipped, it is ahead of the log. Both the mark and the records must fall short, so neither a crash between the two syncs nor damage alone makes a copy.

| option | verdict |
|---|---|
| An fsync a round, for the file's time | [Tried before](room-beyond-the-seal.md). It commits the file system's journal. |
| The mark's own birthmark in the mark | On paper. It misses `--inplace`. |
| Room beyond the mark's end | On paper. That file grows, and ext4 frees such room after a failed write, so full disks would become copies. |
| **The length, synced as data** | Chosen. |

**Tried on real processes,** with ext4 images that were shut down unflushed:

| put back with | noticed before | after |
|---|---|---|
| `rsync -ac --inplace` | 0 of 4 | 4 of 4 |
| `rsync -ac --delete` | 0 of 4 | 4 of 4 |
| `rsync -a --inplace` | 4 of 4 | 4 of 4 |

No false copy showed in 40 power losses under load on ext4, or in 40 on XFS. A run with `fast_commit` gave no count, since the kernel would not mount an image again.

**Cost.** One more `fdatasync` a round, beside the mark's. In three runs each of `quorate bench --rate 200 --duration 8s`, the median wait was 42, 33 and 30 ms before, and 37, 40 and 35 after. The p99 was 90, 62 and 49 ms, and then 65, 76 and 89. Seven signers shared one disk and four cores of a busy virtual machine.

**What remains.** A file system that reserves no room doesn't show a tripwire that was written into. `rsync --size-only` can skip the seals of a stopped folder, which has no tripwire.

**Tests.** `TestACopyThatRsyncPutsBackAfterAPowerLossKnowsThatItIsOne` was expected to fail. It now dates the copied log back, or `rsync` might skip that too and lose nothing. Also `TestAnOlderMarkOrLostRecordsAloneMakeNoCopy`.

## What remains is a known issue

It was listed as a limit, but nothing shows that no fix is possible, and none was tried. Two expected failures now show it on ordinary file systems.

- `TestACopyThatIsPutBackWhereNoRoomIsReservedKnowsThatItIsOne` arms the tripwires through a read-only descriptor, so they get no room. `cp -a` then undoes a synced block, and the seals fit. ZFS itself was not run.
- `TestACopyThatIsPutBackBySizeKnowsThatItIsOne` puts back only the files whose sizes differ, and the folder stays an original.

The second is milder than it seemed. The real `rsync -a --delete --size-only` skipped the superblock and the logs' marks as well as the seals. After one more block it put back only the state's files, and the folder opened. After 30 it put back the log too, which showed as damage. Neither folder knew itself for a copy, but neither lost a block in silence.

A file system with neither times of birth nor inode generations has no test of its own.
