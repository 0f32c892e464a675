# A newer backup passed for an earlier one

**Found by** an independent tester. A signer's store was replaced by an empty one, and later its disk went back to before that. `health` called its only backup an earlier one, and advised deleting its log. With every signer in that state, operators who did so saw a cancelled id paid.

**Cause.** A disk remembers the store that it last wrote to, and took any other for the older of the two.

**Fix.** The store's last entry is held against the disk, as that is now and as it was when it last wrote a backup. If the store has more, `health` says to delete none of it, and to restore from it or mount the one that followed it. So the advice to delete a log is only given where the disk has all that the log has. The store is refused in either case.

**A first fix was wrong.** It took the later store for the signer's own, so that no operator was needed. A second tester broke that in three ways within minutes:

- Three signers had used stores A, B and C. With disks from A's time and C not mounted, B bore them out, and a cancelled id was paid.
- A store with a history that the operators had given up always has something that the disk lacks. One start without the mount made a sound signer adopt it, and stop signing.
- A signer with a damaged log seemed to be behind the earlier store beneath its missing mount, and took that over.

A store that the disk doesn't know proves only that something is old, and never what is newest.

**Cost.** Such a signer stays unbacked until its operator acts. If it catches up and restarts before it has seen the store, it still calls that an earlier one. Its disk then has all that the log has.

**Tests.** `TestADiskFromBeforeItsStoreWasReplacedNeitherTrustsThatStoreNorHasItDeleted`, `TestAnOldDiskKnowsItsLaterStoreThoughItCaughtUpFirst` and `TestAnEarlierStoreBearsNoDiskOut`.
