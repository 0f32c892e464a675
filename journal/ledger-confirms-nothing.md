# Health passed while the ledger confirmed nothing

**Found by** [a review of health](true-health.md), and shown by an independent tester of the operators' desk: ten payments were submitted, none was confirmed in two minutes, and `health` exited with 0.

**Cause.** We had left that to an alert, since only the operator knows how long the ledger should take.

**Fix.** It is `no-ledger` after 90 s, or four times the recent wait for a confirmation if that is longer.

**Cost.** A ledger that always takes over 90 s shows as a stall until each signer has seen one confirmation.

**Test.** `TestALedgerThatConfirmsNothingIsAStall`.
