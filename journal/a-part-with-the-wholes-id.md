# A part of a batch had the whole batch's id

**Found by** an independent tester of the clients, in the fix that parks a treasury whose webhook is rejected. Events 101 and 103 were taken without 102. After a restart the gateway posted all three under the same `webhook-id`, and the back end discarded them as a repeat.

**Cause.** A batch was named by its first and last events. That sufficed while no batch was split.

**Fix.** The id also has a hash of all its sequence numbers.

**Test.** `TestAPartOfABatchHasItsOwnID`.
