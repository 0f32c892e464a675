# A silent bucket took all open files

**Found by** an independent tester of backups. Under a limit of 256 files, a signer exited while clients looked up old ids.

**Cause.** A peer's answer ended a recall and freed its place, but its read of the store kept a socket for 30 s. On a hung mount it kept a thread for good.

**Fix.** At most 16 such reads are under way, each counted until it returns. Cancelling them would free no thread.

**Cost.** While the store hangs, each recall still waits 300 ms before it asks the peers. The bound is for each group.

**Test:** `TestAStoreThatHangsHoldsOnlyAFewReads`.
