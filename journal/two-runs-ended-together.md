# Two runs that ended together lost one's results

**Found by** an independent tester of the changes to payout files. Release 0.5.0 has it too.

**How it showed.** A requester paid two parts of a file side by side, and one block confirmed both. Only one part was then in any record, so another requester's run paid the other again.

**Cause.** Nothing was locked once the rows were sent. Each run saw no results, renamed its own into place, and removed its list. A run that read the results before such a rename, and the folder after the removal, could miss the rows too.

**Fix.** Reading the records and ending a run take one further lock. The existing one would have made a run that is ending, even on Ctrl-C, wait for another's whole check.

**Test.** `TestRunsThatEndTogetherLoseNoResults`.
