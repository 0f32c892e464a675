# A wrong assignment let a paid id be paid again

**Found by** our own list of known issues.

**How it showed.** `succession assign --foreign` with a payee's address dropped its payment. The id then read as unpaid, and its requester would send it under a new one.

**Cause.** The command took the operators' word where it had evidence.

**Fix.** No payment is foreign while it fits an inherited id that has no other, or if it has a tag. Ids for all of a transaction's payments must give its tag.

**Cost.** The directory must list the salvaged group, whose charter has the tags' key. A tagged payment whose id is lost for good blocks its address and amount in that treasury for good. For a payment with no tag, for part of a shared transaction, and for an earlier group's, the operators' word is still all there is.

**Test.** `TestNoAssignmentContradictsATag`, `assign_test.go` and `test/cli/unassigned.txtar`.
