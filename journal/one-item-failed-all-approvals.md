# One item failed all of Python's approvals

**Found by** an independent tester of the clients. It came with the look-up before each approval: a treasury that rejected its look-up ended the whole call, and nothing was approved.

**Fix.** That error goes to the treasury's own items. A treasury that doesn't exist yet gets `unknown_treasury` again, in Go too, and a malformed id gets `invalid_id`.

**Test.** `test_an_item_that_cannot_be_looked_up_fails_alone`.
