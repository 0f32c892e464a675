# Three kinds of copy got past the seal's room

**Found by** an independent tester of [that fix](room-beyond-the-seal.md). In each, a refused id was forgotten, and then paid.

| trigger | cause | fix |
|---|---|---|
| A copy of a running folder is started with 0.5.0. | That release takes a longer seal for a damaged one. | The seals' text is as in 0.5.0 again. The room is in a file `SEAL-OPEN` beside each, which lasts from a start to a clean stop. |
| `rsync -c` after a kill | Only the file's time changed between renewals. | Each round also rewrites a random number in it. |
| `cp -a` with clusters of 32 KiB or more | Every file there took as much space as the room. | The room lies beyond what one byte takes, and the text says how much that makes. |

Release 0.5.0 leaves the new file alone, even in a folder that is moved. So its text names its folder's birth, and it says nothing in another. The random number has a checksum too, so that a flipped bit anywhere counts as damage.

Keeping the room in just one seal was not chosen: 0.5.0 would miss a part that was put back alone.

**Tried on real processes.** The tester's three scripts and their controls pass, and so do the earlier restores on ext4, XFS and Btrfs. No false copy showed in 70 power losses with `fast_commit`, or in 28 on XFS.

**Cost.** Two more small files, two more syncs at a start, and two unsynced writes a round.

**What remains.** As before, a power loss can undo what makes `rsync` see a change. `rsync --size-only` sees none either. [The log's length](a-skipped-tripwire.md) now shows a skipped tripwire.

**Tests.** `TestARunningFoldersSealsAreAsRelease050ReadsThem`, and a case of `TestEachBlockMovesTheSealOn`. Large clusters have no test in the repository, since that takes a mount.
