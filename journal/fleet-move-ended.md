# A fleet's move revived an ended signer

**Found by** an independent tester of the runbooks. The new host ran a signer of a salvaged group.

**Cause.** The key moved, and its `ENDED` file stayed.

**Fix.** Before the key moves, each mark beside it or in the host's data folder is written beside the new key. Refusing would have blocked the host's other groups.

**Test:** `TestAnEndedSignerStaysEndedOnItsNewHost`.
