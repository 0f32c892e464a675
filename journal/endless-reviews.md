# One requester's held backlog starved the others

**Found by** a tester, on real processes. One requester had 200,000 requests held by its own limit. None of another requester's 45 small payments was admitted in 60 s, though the treasury's limit was far off. A requester that cancelled something in every round was known to do the same.

**Cause.** Whenever any claim to volume was looked at, the whole line behind it was due for review again, and the claims were forgotten. While any such review ran, no request under any limit was admitted.

**What was not enough.** The proposed fix was never to begin a review again while one is under way. But a pass over 200,000 takes 49 epochs, and the next is due before it ends. Some pass would always run, so the others would still wait. A queue for each requester would make passes needless, but it changes every line's pages and the order of release. Neither was built alone.

**Fix.** Under plan 8 (`passes.go`):

- A pass is never begun again. A later trigger asks for one more.
- Each line has its own budget, or endless passes of an earlier line would starve a later one.
- A requester's claim stands until the request that made it leaves.
- A claim that has gone puts only its own limit in doubt, and only if some held request could take it over.

In the tester's case all 45 were paid, and the longest waited 1.8 s.

**Cost.** An epoch may look at 4,096 requests in each of several lines, where it looked at 4,096 in all.

**What remains.** After the last claim to the treasury's own limit has gone, new requests wait until a pass finds the next claim or ends. A requester that has requests held behind another's backlog waits for a pass to reach them.

**Tests.** `passes_test.go`. `TestAHeldBacklogDelaysNoOtherRequester` and `TestCancelsInEveryEpochLeaveNoOtherRequesterUndecided` also show the bug under plan 7.
