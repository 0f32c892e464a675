# One ambiguous id held up its whole batch

**Found by** a reader of version 4, from the code. It repeated in a test of the Go client.

**Cause.** Before version 4, a signer keeps a batch out of the order if it could pay an id of 0.1.0 again. It failed the whole call as `ambiguous`, which was false of the other ids. The clients put several callers in a batch, and sent the same mix again until their time ran out.

**Fix.** A batch is signed as a whole, so it still stays out. But each item gets its own answer: `ambiguous`, or else `undecided`. The clients end an ambiguous withdrawal at once, since only a person can settle it, and send the others again. Answers for each item alone would not have been enough: both codes led to a retry, in one batch.

**Tests.** `TestAnAmbiguousWithdrawalHoldsUpNoOtherOfItsBatch`, `TestNoRetryIsPaidWhileAQuorumWaitsForAnOlderProgram`, and Python's `test_ambiguous.py`.

**Cost.** One more trip for the others. Clients of earlier releases still retry the mix until version 4 begins.
