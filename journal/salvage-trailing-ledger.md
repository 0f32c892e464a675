# With no folder, a ledger that trailed made paid ids look unpaid

**Found by** our own review of [the check of the ledger](salvage-wrong-ledger.md).

**Cause.** That check compares the ledger with the folder. With `--without-data` the ledger was the only witness. The same held for an old folder beside an equally old ledger, as after a whole machine is restored: a txid in the records that the ledger lacked was taken for a plan that was never paid.

**Fix.** An id with no payment needs its requester's word, in `--unpaid`, if there is no folder, or one that never read the ledger, or the records give it a txid. `--ledger-lost-history` stands in for that. A payment that its requester never heard of has no witness at all, but its coins are then unspent on that ledger, so the last check and [the first resume](resume-before-the-last-check.md) wait.

**Tests.** `TestALedgerThatMayTrailCallsNoIDUnpaidByItself` and `test/cli/halted.txtar`. `TestTheCheckNeedsEverySentIDAndWaitsForTheOldCoins` used a folder with no requests, and now has one.

**Cost.** One more file from a requester that had open requests.
