# A test read the feed before the collector had run

**Found by** CI, where `TestAReaderAwaitsEveryAddressOfTheWalletThatItKnows` saw no deposit. With eight threads on two cores it failed 4 runs of 40.

**Cause.** The test was wrong, and the product right. `AwaitWatched` returns once the ledger node watches a wallet's addresses. A coin that was paid there earlier is then fetched by a collector, in the background. `ledger deposits` therefore calls `Settle` next, which returns once the collectors have run. The test left that call out, and raced the collector.

**Fix.** The test now makes both calls, as the command does. Between them it still demands that every address is derived, so an `AwaitWatched` that returned early fails as before. It then passed 40 runs of 40 on the same cores.
