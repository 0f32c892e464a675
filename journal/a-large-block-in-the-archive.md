# A large block's books could not be read from the archive

**Found by** an independent tester of backups. Every read of a statement timed out in a block of 134,500 shared payments.

**Cause.** A row's balance rests on all earlier payments in its page of events. The read began again after each recall, and needed more records at once than a signer keeps. Lists of transactions did likewise.

**Fix.** A signer remembers the sums of the shared transactions that it has read lately. Rows before the cursor need only those, so each try gets further. Storing the sums would have left the books of plan 5 unreadable.

**Cost.** Up to 65,536 sums in memory. The first read of such a page still recalls its records once.

**Test.** `TestTheBooksOfALargeBlockCanBeReadFromTheArchive`.
