# A file of too many rows for review was taken in part

**Found by** an independent tester of the books. 70,000 rows passed the check, and 65,536 were recorded.

**Cause.** The check knew nothing of the bound on pending requests.

**Fix.** It counts the new rows that need a review, and adds those that are pending.

**Cost.** None.

**Tests.** `test/cli/too-many-pending.txtar`.
