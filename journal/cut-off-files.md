# A file that is cut off in its last amount

**Found by** an independent tester of payout files: what is left of the figure is paid.

**Cause.** CSV has no end mark. The only sign is a missing line end, which the format allows and many programs leave out.

**Partly fixed.** A full disk, or a writer that dies with a buffer, leaves a whole number of blocks. So a file with no last line end is refused if its size is a multiple of 512. One such whole file in 512 is refused for nothing.

**Still open.** A cut anywhere else can't be told from a whole file, byte for byte. Refusing all of those would stop ordinary files. The row is underpaid, never overpaid, and the whole file then fails with a conflict that names it. If the id is the last column, the row is paid under a shorter id, and again from the whole file.

**Tests.** `TestAFileThatStopsInARowAtTheEndOfADiskBlockIsRefused`; `TestAFileThatIsCutOffElsewhereIsRefused` is expected to fail.
