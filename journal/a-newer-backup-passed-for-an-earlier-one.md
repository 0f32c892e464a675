# A newer backup passed for an earlier one

**Found by** an independent tester. A signer's store was replaced by an empty one, and later its disk went back to before that. `health` called its only backup an earlier one, and advised deleting its log. With every signer in that state, operators who did so saw a cancelled id paid.

**Cause.** A disk remembers the store that it last wrote to, and took any other for the older of the two. The backup never reached the check for a rollback.

**Fix.** The store's last entry is first held against the disk. If it is ahead, the disk is the old one: it notes the store as its own, and the usual rules for a rollback apply. Otherwise the store is still refused, and bears no disk out. So the advice to delete a log is only given where the disk has all that the log has.

**A first try** compared the store only with the disk as it was then. The tester's lone signer had caught up with its peers by that time, and still refused its store. So the store also counts as later if it goes beyond the round that the disk had reached at its start, or when it last wrote a backup.

**Tests.** `TestADiskFromBeforeItsStoreWasReplacedIsOlderThanThatStore`, `TestAnOldDiskTakesItsLaterStoreOverThoughItCaughtUpFirst` and `TestAnEarlierStoreBearsNoDiskOut`.
