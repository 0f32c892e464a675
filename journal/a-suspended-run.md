# A suspended run held up a payout file's other runs

**Found by** a review of the fix for runs that end together.

**Cause.** That fix added a third lock with a loop of its own, which had no deadline. All three were in one list, told apart by position. A run also picked a name for dropped rows outside that lock, so one that ended just then could set results aside under the same name, and lose them.

**Fix.** One type of lock and one wait, bounded by `--timeout`, serve all three. Every change of the records happens under the same lock. A run that can't get it at its end exits with 3, and its rows stay in its list, where they still stop a second payment.

**Tests.** `TestARunGivesUpOnASuspendedOneAndLosesNoRow` and `TestDroppedRowsTakeNoNameWhileAnotherRunEnds`.
