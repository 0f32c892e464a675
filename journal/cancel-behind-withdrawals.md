# A cancel waited behind its key's withdrawals

An independent tester of the API's guards got `overloaded` for a cancel while 4,000 submissions waited.

**Cause.** A full share refused a batch before its body was read.

**Fix.** That shortcut is gone. Skipping it only for small bodies would still refuse 1,000 cancels.

**Cost.** A refused batch now costs its signature's check and its parsing. That was not measured.

**Test.** `TestCancelsPassTheirKeysWaitingWithdrawals`.
