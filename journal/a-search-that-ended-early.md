# The search for a changed id ended at a short page

**Found by** an independent tester of payout files, whose respelt id was paid twice. It was first listed as a limit.

**Cause.** `readBack` stopped at the first short page, to save time. Signers cut a page to 32 rows when its records lie scattered over the archive, so the search could end there, in silence.

**Fix.** It counts rows, and reads on until it has the requester's last 10,000 or the list ends.

**Cost.** Up to 313 pages in place of one. That was not timed; 1,000 scattered records had taken 5 s from a store 30 ms away.

**Test.** `TestReadingBackGoesJustTheStatedDepth`. It replaces a test that demanded the early end.
