# A copy from the last second before a crash passed for the original

[Room beyond the seal](room-beyond-the-seal.md) has replaced this fix.

**Found by** a review of `seal.go`. Put back in place, such a copy had the harm of a rolled-back image.

**Cause.** The seals were replaced only once a second, so the copy's were still the present ones.

**Fix.** Before each sync of blocks, each seal grows by a byte, and gets an extended attribute whose name holds the new length. A program that replaces the file gives it another birthmark. One that writes into it leaves the attribute, and the seal is then too short.

| option | verdict |
|---|---|
| A new seal in each round | Not built. Tools that copy a running folder would keep meeting a vanished file. |
| The file's time of change | `chown -R` after a power loss would make copies of all seven. |
| The length in the attribute's value | `cp -a` puts old values back. |
| A counter in the text | A power loss could keep the attribute and lose the text. A length is metadata too. |

**Cost.** Twelve system calls a round, and no sync.

**What remains.** `rsync -X --inplace` removes the attribute. A power loss can undo the last second's notches, since syncing them would add a commit of the file system's journal to each round. A file system without extended attributes shows only replaced files. [Milestones](milestones.md) cover these cases where there is a witness.

**Tests.** `TestACopyFromJustBeforeACrashKnowsThatItIsOne` and `TestEachBlockMovesTheSealOn`. `TestACopyThatIsPutBackWithItsAttributesKnowsThatItIsOne` is expected to fail.

**A false alarm.** An independent tester cut the power on ext4 with `fast_commit`. Two of 37 cuts made copies of six folders, against none of 46 under 0.5.0, none of 70 on plain ext4 and none of 61 on XFS. A true seal of 22 bytes bore a stale attribute for 82, probably from its inode's last file. Once the attribute was one byte ahead, so that option doesn't keep the two steps in order. A birthmark in the attribute's name should cure the first form, and was not tried.
