# The list of treasuries hung beside screened deposits

**Found by** two testers, with 20 to 200 deposits a second at treasuries that screen.

**How it showed.** A vote to resume timed out with all seven signers ready, so the group stayed paused. `treasury list` and `audit` timed out too, and `screened.frozen` came a minute late.

**Cause.** The Go client waits for three pages that are equal but for their balances. Later fields, such as `frozen`, also move with each deposit. After a disagreement it asked one signer at a time, so each answer was from a later moment.

**Fix.** Only what a vote changes must be equal. Every sum and flag that moves is merged as the balance is, and the one text takes three signers. After a disagreement the client asks the rest of five at once. A test names the fields that a vote changes, so a new one must be placed.

**Tests.** `TestTreasuriesAreListedWhileTheirSumsMove` and `TestOnlyWhatAVoteChangesIsInATreasurysShape`.
