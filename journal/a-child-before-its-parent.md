# A child's change was listed as a deposit

**Found by** a tester, on btcd behind a slow proxy (`witness/04`). Just after a bump, a signer listed the child's change in `unconfirmed`, from outside.

**Cause.** A signer knows a transaction that it has submitted before it has read that one's parent. The next listing showed it, though nothing yet proved it to be the group's. A listing that was forced while the last was half read could do the same.

**Fix.** A transaction with a wallet's key in its witness is shown only once it is found to be the group's, or a listing that had it is accounted for. Other deposits show as early as before. So does all of a listing that a closing takes for whole.

**Test.** `TestAChildWhoseParentIsUnreadIsListedAsNoDeposit`.
