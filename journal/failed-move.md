# A `fleet move` that failed could not be repeated

**Found by** an independent tester of the operator's tools, with a full disk.

**Cause.** The plan was written before the directory and the configurations. A second try found no signer to move, and the old host had lost its key.

**Fix.** A move writes its count and the plan last. A failure between those two counts the move twice, which errs toward setting a folder aside.

**Test.** `TestAMoveThatFailedCanBeRepeated`. The tester's case passes on real processes.

**Cost.** None.
