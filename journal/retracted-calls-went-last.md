# The Go client sent a retracted call to the back of its queue

**Found by** `TestRefusalsStayQuickThroughAStallInAnOverload`, which still failed about once in 2,000 runs after [the last mend](oldest-batch-lost-the-race.md). The test is unchanged.

**Cause.** If a look-up contradicts an acknowledgement, the client retracts it and sends the call again. Real signers cause that only by lying or losing data. The test's group does it whenever a look-up comes within 10 ms of the acknowledgement. Two things then went wrong.

- The call went to the back of the queue, with what was left of its deadline. It was refused at its second turn, a whole batch at a time.
- It kept the time of its first acknowledgement. If it got through, its second wait in the queue counted as a wait for the ledger. Every confirmation then looked 2 s away, and other calls were refused.

**Fix.** A retracted call goes first, and is timed from its new acknowledgement.

**Wrong guess.** We had taken the second for a confirmation that came late. A trace showed calls that were acknowledged 6 ms earlier, and counted as seconds old.

**Tests.** `TestARetractedCallDoesNotWaitThroughTheQueueAgain` and `TestARetractedCallsTimeInTheQueueIsNoWaitForAConfirmation`.
