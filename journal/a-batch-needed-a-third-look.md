# A batch needed a third look

**Found by** an independent tester of recorded histories. Release 0.5.0 was right.

**How it showed.** A sound, idle group left a payable request `undecided`. Before it in its batch stood two beyond their volume, and one beyond the funds.

**Cause.** Requests that wait behind an undecided one are not judged. So the first look asked only for the time, and the ledger was first asked at the second. The call ended before a further one could decide.

**Fix.** A request that waits behind another asks for both checks, and the second look waits for both. It can then decide the whole batch.

**Cost.** A batch that goes on after a request beyond its volume waits for a view of the ledger too, though it may need none.

**Test.** `TestThoseBehindAWaitForTheTimeHaveTheLedgerCheckedToo`.
