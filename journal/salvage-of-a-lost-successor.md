# A successor that lost its disks couldn't be salvaged

**Found by** an independent tester of the runbooks.

**How it showed.** `--without-data` was refused for any group that had a predecessor, though its operators held the file that it was founded with.

**Cause.** The stand-in for a lost folder was always empty.

**Fix.** With `--inherited FILE`, it is built by the code that founds a successor, which checks the file against the charter's digest.

**Cost.** The inherited ids are in memory. Operators must keep that file.

**Test.** `TestASuccessorWithNoFolderIsSalvagedFromItsOwnHandover`, and `test/cli/salvage-of-many.txtar`.
