# Look-ups that repeat one id froze the group

**Found by** an independent tester of the API. 200 look-ups at each of three signers, each of one open id 1,000 times, with a wait that ran out, held another requester for about 40 s.

**Cause.** A waiter that left scanned all the places of each of its requests, on the signer's loop. That grows with the square of the waiters and of the repeats. Dropping repeats alone would have left the square of the waiters.

**Fix.** A request's places are a linked list, and a waiter keeps its own elements. A map would do as well, but its order would make the simulation's runs differ. The other requester now waited 0.1 s at most in the same case. [The loop's share for calls](costly-reads.md) bounds the rest.

**Test.** `TestAWaiterLeavesQuicklyHoweverManyWantItsRequests`.
