# The list of deposits ended after 128

Found by an independent tester of the clients. Of 140 scattered deposits, the gateway and `quorate deposits` gave 128, with `more: false`.

**Cause.** Signers shorten a page to bound their work. `Client.Deposits` cleared `More` on any short page.

**Fix.** It returns the longest start that three signers gave, and ends only where three say that the list ends. Their pages may differ in length. That takes one call to each signer, where it took two. The Go client's other lists, and Python's, already took `more` from three signers.

**Tests.** `TestDepositsEndOnlyWhereEnoughSignersSaySo` has signers that give one row a page, beside two that say that the list is over. `TestRequestsEndOnlyWhereEnoughSignersSaySo` holds the list of requests to the same.
