# A first backup from a damaged disk had one page mended a second

**Found by** [the simulation](seeds-that-change-members.md). A newcomer's first save failed eight times, and payments waited, since a peer's backup failed too.

**Cause.** A save stopped at the first bad page, and the signer mends only the pages that somebody has met. The next try came up to a second later. Quicker tries would have read a whole state again and again where a page can't be mended.

**Fix.** A save passes over a damaged segment, writes all the others, and then fails before its root. So one try lists up to 1,024 bad pages, which are mended together, and the next writes only those. The last save stays in force meanwhile.

**What remains.** A damaged entry of the manifest still ends a try. And a page that is wrong, though it can be read, fails each save until the scrub finds it.

**Tests.** `TestOneSaveFindsEveryDamagedPageAndWritesTheRest` and `TestADamagedDiskLeavesTheLastSaveInForce`.
