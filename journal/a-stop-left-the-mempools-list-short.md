# A stop left the list of read transactions short

**Found by** CI: `TestARestartReadsNoStrangersTransactionAgain` failed once under the race detector, on a busy machine. The second start read 801 of 3,001 transactions again.

**Cause.** The list is written down once 2,000 more transactions have been read. On a slow host that happens in the middle of the first reading, and the rest was then too little to be written at the stop. It cost only time. Release 0.7.0 has the same code.

**Fix.** A stop completes a list that its run has begun.

**Test.** `TestAStopWritesDownWhatWasReadSinceTheLastTime`, which needs no slow host.
