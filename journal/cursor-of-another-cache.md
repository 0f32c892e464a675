# ledger deposits --after skipped a deposit on Bitcoin

**Found by** an independent tester of the Bitcoin back end, once the command's cache had been rebuilt.

**Cause.** Positions count the entries of the command's own index. A wider search adds entries where the index then stood, and a new index has none of those, so an old cursor lay too far on.

**Fix.** A printed position ends in six digits of its entry's hash, which covers all earlier entries. `--after` refuses one that its index doesn't have. Heights were considered, and not built: a wider search finds deposits in old blocks, and a cursor by height would skip those.

**Cost.** After a rebuild a reader may have to list from 0. These positions are no longer those of `ledger transaction`.

**Tests.** `TestACursorOfTheLedgersDepositsSkipsNoneOnceItsCacheIsRebuilt`.
