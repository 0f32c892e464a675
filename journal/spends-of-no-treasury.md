# An audit accused a sound treasury

**Found** by an independent tester of the Bitcoin back end. Once treasury 1 had paid, treasury 0's reader got `stray_payment`.

**Cause.** A reader's index watches only the treasuries that list its key. It booked every other spend of the group's keys to treasury 0.

**Fix.** Those belong to `ledger.NoTreasury`. They stay in the group's totals and history, where a salvage needs them. The index notes each such address, and scans again only when a range adds one of those. Before, each such audit began from the starting block.

**Cost.** 33 bytes for each such address.

**Tests.** `TestASpendFromAnAddressThatIsNotWatchedIsFound`, which had pinned the wrong books, and `TestOnlyAnAddressThatWasSpentFromOutgrowsAnIndex`.
