# Health said that the ledger had confirmed nothing, when it had

Found by an independent tester of the clients and of health, and caused by the check of a ledger that never confirms (53979d7). Five signers lost the ledger while it held one payment, which it then confirmed. After 90 s the other two stopped naming those five, and blamed the ledger.

**Cause.** The check counts confirmations in the order, and two signers' reports can't put one there.

**Fix.** The ledger's time runs only while enough signers reach it to report an entry. `TestALedgerIsNotBlamedForWhatTooFewSignersCanSee` shows it. My first version of that test cut three signers off, and passed without the fix: four reports are enough.
