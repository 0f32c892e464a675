# A second run erased fees and times

**Found by** an independent tester of payout files. A paid file was run again at a successor, which has no figures for inherited requests, and the results lost theirs. Another tester read that txids go the same way, for ids that are ambiguous, or that another treasury has cancelled.

**Cause.** New results replaced the old whenever both were the same sender's.

**Fix.** If any id would lose its txid, fee or a time, the old results are kept as `NAME.results.N.csv`. Merging the old cells in would mix what the group vouches for with what anyone may have edited.

**Test.** `TestResultsThatALaterRunKnowsLessOfAreKept`.
