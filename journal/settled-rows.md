# Rows marked as paid were paid

**Found by** an independent tester of payout files. A `status` column was ignored. So another requester's rows in an audit's export, or a result file under another key, were new ids.

**Fix.** A new row is refused if a status column has anything but a known word for "to be paid", or if it has a txid or a mark under `paid`. Rows that the treasury knows are exempt, so a result file can still be run again.

An independent tester of the clients then found fifteen marks that passed, most of them let in by the mends for sound files: a date under `paid_time`, a txid under `withdrawal_hash`, `completed` under `Customer payout status`, and `success` under `state`. Now the exemptions are listed, and not the marks: hashes of named things such as a row, and a few hours under `paid time`. A name that ends in the payment's status or state counts as `status` does. That tester's case passes.

**Rejected.** Skipping such rows: a word that we misread would lose a payment silently.

**Cost.** A status in another language must be cleared, or its column removed.

**Test.** `TestARowThatTheFileCallsSettledIsNotPaid`.
