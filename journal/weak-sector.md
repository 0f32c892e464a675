# A weak sector made the ledger lose accounts, and say that it had lost nothing

**Found by** an independent tester of the core, on real processes. Half of the reads of one sector of an index table failed with EIO. The node rebuilt its index, logged "lost nothing", and served on without 68 to 94 accounts.

**Cause.** A rebuild reads each table twice: to survey it, and to merge it. The ledger's exact rebuild asked whether anything was lost only after the first. The merge then passed over what it couldn't read. Our tests had sectors that always fail, or reads that fail once.

**Fix.** It asks again after the merge, and refuses. The old files are untouched, so the next start tries anew.

A signer's rebuild has no such gap: it asks about losses while it merges, and afterwards.

**Test.** `TestAnExactRebuildLosesNothingToAWeakSector` lets each read in turn begin a failure, and lost all 200 keys without the fix. My first version failed a single read, and passed without it, since the search for the damage's end simply read the block again. In ten trials of the tester's script the ledger was whole each time.

**Cost.** The node stays down for as long as the sector keeps failing.
