# A copy waited for a state that its peers had dropped

**Found by** an independent tester, before the code was released.

**How it showed.** With 30 million coins, six signers crashed while a wiped one was copying, and four returned. Payments stopped for 12 s, against 6.4 s with release 0.7.0.

**Cause.** A copy [keeps its state while honest peers are only late](even-upkeep.md). It did so too when they had answered that the state was gone, and waited out its time limit.

**Fix.** It begins again as soon as no peer holds the state, and three have said that they dropped it. Two liars alone can't bring that about. The tester's case then stopped payments for 5.7 s, in one run.

**Test.** `TestAStateThatHonestPeersHaveDroppedIsGivenUpAtOnce`.
