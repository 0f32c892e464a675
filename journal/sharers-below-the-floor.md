# Sharers were held below the floor one by one

**Found by** a tester, on btcd (`controls/05`). Thirty small requests gathered while the floor rose. Their bounds together covered it five times, yet all were held, and later paid in 30 transactions.

**Cause.** A request could only join an open payment, and the first had to open one on its own bound. The review judged each alone too, and released requests never shared.

**Fix.** Under `boundsPooled`, a request that misses the floor alone is tried with those of its requester in the same line, wherever they stand. If the coins at hand don't pay for all, half as many are tried. Released requests share too.

| considered | why not |
|---|---|
| Let an open payment stand below the floor | Every caller of `pay` would have to undo it. |
| Judge the joined bill in the review | A review sees one request at a time, over many epochs. |

**Cost.** Requests that miss the floor even together are held, and then [each needs its own bound](held-sharers-released-on-trial.md).

**Tests.** `TestSharersPoolTheirBoundsAgainstTheFloor` under both plans, and `TestSharersThatTheFloorHeldAreReleasedTogether`.
