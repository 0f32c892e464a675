# After a death in the switch, the old release started empty

**Found by** an independent tester of upgrades. A ledger node was killed between the two renames that put its converted disk in place. Release 0.4.0 found no `current/`, started an empty ledger, and confirmed a deposit. The next start of the new release finished the swap, and dropped it.

**Cause.** For a moment the folder had no disk, and old releases take that for a new folder. A signer's two switches had the same gap.

**Fix.** A disk that is being replaced always stays, as a mounted one did already. Its files are linked under the old name, its format is raised to shut old releases out, and it is then refilled. An atomic exchange of names would be shorter, but not every system has one. The cost is a hard link for each file.

A folder that 0.5.0 left in that gap, and on which an old release has then run, now keeps what that release did. The earlier history is in `replaced/`.

**Test.** `TestAConversionIsAllOrNothing` dies at each write, and now demands a disk with a format after each. Without the fix it fails at write 153. It allows the file `FORMAT.tmp` in the old disk, which no release reads.
