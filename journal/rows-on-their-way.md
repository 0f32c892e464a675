# A row that was still on its way counted as never sent

**Found by** an independent tester of the clients, in two ways. A run was killed just after its batch had gone to a frozen signer. A second run paid the row under a changed id. Or a run of the file's other part erased it from the list, and another requester paid it. The signer then woke, and the first request was paid too.

**Cause.** A sender's own list was checked with the group, and `unknown` was taken for unsent. The next run also wrote its list over the last one.

**Fix.** A run never writes over a list. Once its own is stored, it takes out of the earlier ones only the rows that its own has, or that have had an answer. An open row counts as an original like any other.

**Cost.** An abandoned run's open rows stop later rows with the same address and amount, until they are sent or cancelled.

**Test.** `TestARowThatMayBeOnItsWayStaysOnRecordUntilItHasAnAnswer`.

## A lock with the user's name

The same tester found that `--results march.csv` removed the user's `march.lock`. A lock's name now always has `.results` (`TestALockTakesNoFileOfTheUsers`).
