# A treasury that listed the key again waited for the next event

**Found by** an independent tester of the clients. It came with 6b6308de.

**How it showed.** In a quiet group, the deposits of a treasury that listed a gateway's key again were not posted, and health still said `unlisted`.

**Cause.** The check of a stream's listings had moved to where events are chosen, which an idle stream never reached. A change of policy is no event. The gateway's tests missed it, since their stand-in group always checks.

**Fix.** The check comes before the test for new events.

**Test.** `TestAStreamWithOtherListingsEndsThoughNoEventComes`, on real replicas.
