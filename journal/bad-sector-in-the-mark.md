# An unreadable sector in a log's mark ended every start

**Found by** an independent tester of the store, with a sector that fails reads and partial writes, as one does under the page cache. Past the first sector of `SYNCED` it ended the signer at each of five starts.

**Cause.** Our own mends had grown that file by a second sector and the second copies. A start reads only the first stamp, so no salvage began, and the next write covered only a part of the bad sector.

**Fix.** The file is written in whole sectors, which the kernel needn't read and the disk can move. Reading all of it at each start would not have helped a sector that goes bad later.

**Test.** `TestAnUnreadableSectorIsSalvagedLikeOtherDamage` now fails partial writes too, and goes on writing after the salvage. The tester's script passes for both logs.

**Cost.** Up to 12 KiB more is copied to the kernel in a sync. The disk writes the same sectors as before.
