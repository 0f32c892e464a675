# Python's status dropped the receipt of received

**Found by** an independent tester of the clients, in 10 of 10 reads.

**Cause.** A receipt for `received` doesn't show that it is the latest status, so the word goes to a ballot. Its receipt was stripped on the way in, and never put back.

**Fix.** The ballot keeps checked receipts, and the result gets one from a word of the same status that supports it. It costs nothing.

**Test.** `test_a_read_of_a_request_that_waits_has_its_receipt`.
