# A salvage against the wrong ledger called paid ids unpaid

**Found by** an independent tester of the operator's tools, as a lead. The runbook then has such ids sent again under new ones.

**Cause.** A ledger that has lost payments is one of the reasons for a salvage, so any ledger was believed. A wrong address or an empty node looks the same.

**Fix.** Both commands fail if the ledger is empty, ends before the position that the folder had read, or lacks a payment that the folder calls confirmed. Only a person can tell the two cases apart, by `--ledger-lost-history`.

**Later.** With `--without-data` there is nothing to compare, so [an unpaid id needs its requester's word](salvage-trailing-ledger.md).

**Tests.** `TestAnEmptyLedgerCallsNoIDUnpaid`, `TestAPaymentThatTheLedgerLostIsNeitherConfirmedNorMadeAgain`, `test/cli/halted.txtar`.
