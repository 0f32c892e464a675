# A list that was slower than the requesters never ended

**Found by** an independent tester of the clients. At 2,000 withdrawals a second and 150 ms round trips, `list --limit 0` and the check of a payout file read about 1,400 requests a second, and never ended. Nor did `audit` from 280 ms.

**Cause.** Each read until a page had no `more`, so its end moved with the group.

**Fix.** `listing.End` searches ahead of the reader with pages of one request, doubling and then halving. A page without `more` is fresh and vouched for, so no request that existed when the reading began lies beyond its `next`. The reader stops there. That is the evidence that it stopped at before, so the list can't end too early. An audit reads the ledger first, so each payment that it saw is within the bound.

**Rejected on paper.** Stopping at a count of requests: no read gives one to a requester's key.

**Cost.** A few small reads for each doubling of a list of more than one page. What arrives during the search is read too, and far readers are no quicker than they were. If the search fails before it has a bound, the reader goes on as before.

**Tests.** `internal/ops/listing/end_test.go`.
