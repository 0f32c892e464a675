# A checked file lost an id

**Found by** an independent tester of payout files. A file that nearly emptied treasury 1 passed the check, and its last row was refused for ever.

**Cause.** The check's margin for fees used the charter's plain wallet. Further treasuries have larger inputs, and so has treasury 0 with deposit addresses.

**Fix.** It uses the treasury's own wallet, as the plan does.

**Test.** `TestAFilesMarginCoversTheLargerInputsOfItsTreasury`.
