# Callers could make the ledger node take gigabytes

**Found by** an independent tester of the servers, at 36f56d3.

**How it showed.** 600 heads of calls that claimed 16 MiB each, about 85 KB in all, took the node from 46 MiB to 3 GiB. By reading, the tester also saw that `HEAD` on the feed left a follower for ever.

**Cause.** A body was allocated by its claimed length, and nothing bounded the sum. The same held for what waits for followers, at 16 MiB each, and for listings of coins.

**Fix.** A body grows as it arrives. Bodies, answers, listings and followers' backlogs share 256 MiB. A full budget drops the call that has kept the node waiting longest. Dropping the largest would let many small, silent calls keep out one honest large one. `HEAD` on the feed ends after the head.

**Tests.** `TestAClaimedLengthTakesNoMemory`, `TestSlowSendersGiveWay`, `TestStuckFollowersShareOneBudget` and `TestHeadOnTheFeedLeavesNoFollower`. The tester's case now peaks at 79 MiB.

**Cost.** A body over 64 KiB is copied about once more. `BenchmarkSpend` on one busy core gave 40,300 and 33,900 transactions a CPU-second at 36f56d3, and 39,000 and 32,600 with all of the node's fixes.
