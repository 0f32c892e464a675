# A recorded row took the outcome of another request with its id

**Found by** an independent tester of the clients, in two ways. Release 0.5.0 has both.

- An id was cancelled in one treasury, and paid from another. Once a spreadsheet had dropped its zeros, the first paid it again, though the results had its txid.
- One sheet was paid from two treasuries with `--only`. The second run rewrote the first's paid rows with its own older requests' txids, or as `refused`.

**Cause.** Results don't say who sent a row. The command took whatever its own sender had under that id for the row's request.

**Fix.** `record.own` rejects a request with another payment or txid, and a refusal that the row can't have come to. Such a row counts as another sender's, so it stops its repeats, and its results are kept.

**Cost.** None measured.

**What remains.** A row that was recorded with no txid yet passes for the sender's own, if that sender cancelled the same id with the same address and amount. A later run of the file, by the one who paid, records the txid. It is a known issue (`TestACancelHereHidesNoWaitingPaymentElsewhere`).

**Tests.** `TestARefusalHereHidesNoPaymentElsewhere` and `TestARecordedRowNeverTakesAnotherRequestsOutcome`.

**Another input.** A second tester kept the other sender's row in the file, left out by `--only` or cancelled here, and added it again without its zeros. Nothing compared spellings with such a row. It is now treated like the sender's own left-out rows (`TestARowThatRespellsAnotherSendersInTheFileIsARepeat`).
