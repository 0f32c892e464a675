# The receipt of a late cancel was "not proved"

**Found by** an independent tester of the clients. Release 0.5.0 has it too.

**Cause and fix.** Both checkers allowed only `conflict` beside a status other than `refused`. They now allow `too_late` too.

**Tests.** `TestTheReceiptOfALateCancelHolds`, and Python's `LateCancelTest`.
