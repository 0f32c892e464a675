# An interrupted run's results were paid again

**Found by** an independent tester of the fixes to payout files. A second clerk gave `wages.results.csv` itself as the file to pay. Its rows said `unknown`, and all were paid again.

**Cause.** The records were sought as `wages.results.results.*`, so the first clerk's list was not read.

**Fix.** A file that has a record's name is also compared with the records that it belongs to.

**Test.** `TestResultsThatArePaidAsAFileHaveTheRecordsOfTheirOwnFile`, and `test/cli/stated.txtar`.
