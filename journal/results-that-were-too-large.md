# A large file's own results stopped it

**Found by** an independent tester of payout files. A file of 850,000 rows was paid. Its results passed 256 MiB, so it could not be run again. The advice was to move them, which removes the guard against a second payment.

**Cause.** Results had the limit of payout files, and add about 130 bytes a row.

**Fix.** A file whose header is that of results may have 1 GiB, which is above a million of the longest rows. No message about unreadable results says to move them any more.

**Test.** `TestResultsMayBeLargerThanTheirFile`.
