# The clients' checks of a receipt passed a conflict

Left on purpose in 0.3.0 ([stored results](fresh-acknowledgements.md#stored-results)), and listed among the known wrong answers.

**How it shows.** A withdrawal reuses an id with another address. Its result has the error `conflict`, and the status and receipt of the earlier request. A program that stores it, and later asks only whether the check passes and the status is `confirmed`, concludes that the second payee was paid.

**Cause.** The check said whether the receipt held, which a dispute needs, and left the error to a sentence in the manual. `quorate receipt` already exited with 1.

**Fix.** A conflict whose receipt holds gives `ErrConflictingReceipt` in Go, and `ConflictingReceipt` in Python, so a dispute can still tell it from a forgery. The tests are `TestAStoredConflictDoesNotPassForAPayment` and `test_a_stored_conflict_is_still_a_conflict`. The tests of forgeries and liars count that error as a receipt that holds.

**Cost.** A program that checks conflicts must expect the new error. A result that 0.2.0's Python client stored a second time has lost its mark, and equals the earlier request's own. No check can tell those apart.
