# Old records counted as held before they were synced

**Found by** an independent tester, by reading. A signer without a backup takes its old records back to its disk. Health passed at once, and the manual then has the old backup deleted. A power loss could take them again, from every signer that had just done this.

**Cause.** The state is synced only after an epoch, and an idle group has none.

**Fix.** A segment stays listed as lacking until a job has synced the state. That costs a sync for each segment, off the signer's loop.

**Test:** `TestASegmentIsLackingUntilTheDiskHasSyncedIt`.
