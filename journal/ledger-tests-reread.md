# A second reading of the tools' tests

A reader who had not written them compared the tests of payout files, salvage, the audit, the ledger and `test/cli` at 36f56d3 and da2dbbe.

**Changed tests.** Each changed expectation follows a change of behaviour that has its own entry, and is as strict. One thing was lost: `halted.txtar` no longer sees `succession check` exit with 0 on a file with unpaid ids, since its old address keeps coins. `TestTheCheckNeedsEverySentIDAndWaitsForTheOldCoins` covers that.

**New tests of the ledger.** For each of the 18 in `callers_test.go`, `deposit_test.go`, `outbox_test.go` and `remote/client_test.go`, the line that it guards was taken out or turned off, one at a time. All 18 failed.
