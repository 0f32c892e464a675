# A rerun with fewer rows erased the record of the others

**Found by** an independent tester of the fixes to payout files. One clerk paid three rows, and ran the file again with only the last. Another clerk then paid the other two again, with exit code 0.

**Cause.** A run replaced its sender's results and list, and carried over only the rows that `--only` left out.

**Fix.** No run drops the record of a sent row. Results that have one which the new ones lack are set aside. Such rows in an unfinished list are written to a companion before the list is replaced.

**Cost.** A list that is saved under one name each month leaves a `NAME.results.N.csv` for each month.

**Test.** `TestARunWithFewerRowsKeepsTheRecordOfTheOthers`.
