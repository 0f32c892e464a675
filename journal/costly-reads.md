# Look-ups of old ids stopped a busy group from paying

**Found by** an independent tester of the API. One requester kept 200 look-ups of 1,000 old confirmed ids open at each of three signers. Another waited 16 to 20 s for a confirmation.

**Cause.** To prove a confirmed request, the loop walked up to 4,096 links, and for an old one it walked them all. It also ran every waiting call before it advanced.

**Fix.** `paidIndex` finds a request's link at once. That removes this cause, but any look-up still costs a thousand reads, which may go to the disk. So we went through all that a caller can make the loop do:

| call | its cost | now bounded by |
|---|---|---|
| A look-up, a wait, a resent batch | A read for each id | `callQueue`: a share of each turn, and one caller after another |
| A list | Up to 4,096 records scanned | [Its weight](slow-readers.md), as a full page whatever its `limit` |
| A stream that catches up | Up to 4,096 events scanned in a turn, for each of 256 streams | A share of each turn, in rotation |
| Balance, rules, handover, approvals | Small and fixed | As before |

A share is 5 ms, or as long as the last turn's own work. With a fixed share, an overloaded signer with long turns would have taken few batches in each.

In the same case the other requester now waited 0.5 s at most, and the group took 266 withdrawals a second, against 301 before the look-ups (one run).

**Cost.** An entry in a map for each confirmation of the last 30 s, up to 131,072.

**Tests.** `TestAnOldRequestIsNotSoughtInEveryLink`, `TestAFloodOfCostlyCallsHoldsUpNeitherTheLoopNorAnotherCaller`.
