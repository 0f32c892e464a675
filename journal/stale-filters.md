# A known id could pass for a new one

**Found by** our own [review](speed-review.md#what-is-left), which left two ways open, untried. Both repeat in the id index's tests. Neither was staged on real processes. The signer then derives another state than the quorum, and rebuilds.

**Filters of another history.** A signer keeps its filters when it copies a state, so that one which lags doesn't begin the file anew each time. If the peers have gone back to backups, the same runs hold other ids. The review thought only of the file, which takes 134 million ids. The filters in memory were kept too, and that takes 65,536.

The cache now remembers 16 ids from the end of the newest run, or just after it. A state that doesn't have them under the same numbers drops all filters. So does a start without a whole state. Dropping them at every copy would be exact, but an old group would then write gigabytes after each long absence. Sampling the runs' blocks would miss histories that part just before a run's end.

**A wrong page in the file.** The writer now compares each segment that it copies with the state's manifest, and gives up until that is mended. That reads and hashes those pages once more.

**Tests.** `TestFiltersDoNotOutliveTheirHistory` and `TestAWrongPageIsNotCopiedToTheFile`.

**Left.** The 16 ids are only in memory, and two histories could agree on just those. A crash between installing such a copy and loading it also keeps the file. Both need most of a group restored from backups.
