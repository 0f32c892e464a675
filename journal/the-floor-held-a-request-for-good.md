# The floor held a request for good

**Found by** an independent tester, on btcd, before plan 8 was released. Two admitted requests were waiting when the operators lowered the volume limit below the larger. The floor went from 1 to 2 and back. The large one then stayed held, as "larger than a whole volume limit". Plan 7 pays it.

**Cause.** [Holding what doesn't fit at the floor](one-request-too-many.md) went by the lowered limit, and a held request is judged like a new one.

**Fix.** A backlog that was admitted under a higher limit is not held. It keeps its rate, and is paid when the floor falls, as under plan 7.

**Cost.** Its small requests wait for that too. Paying them all at the floor was the other choice, and would have spent more beyond a limit that the operators had just lowered.

**Still open.** A reader found the same for a requester's own limit, and a tester for the treasury's if that is lowered after the hold. No fix was tried.

**Tests.** `TestARequestFromBeforeTheLimitWasLoweredIsPaidOnceTheFloorHasFallen`. `TestARequestFromBeforeItsRequestersLimitWasLoweredIsPaidOnceTheFloorHasFallen` and `TestARequestThatTheFloorHeldIsPaidThoughTheLimitIsLoweredNext` are expected to fail.
