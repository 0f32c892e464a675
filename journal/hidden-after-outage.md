# After an outage, one liar hid confirmations from Go

**Found by** an independent tester of the clients. 300 withdrawals waited through 20 s without the ledger. The stream's signer then left payments out, and a call that was paid at once ran out of time.

**Cause.** A call was looked up only after twice the usual wait, with no bound. The outage had made that wait its own length, and only the liar's stream could lower it.

**Fix.** As in Python: at most 5 s, or half of the call's remaining time. Two tests had switched the look-ups off with a usual wait of an hour. They now lift the bound too, through `neverOverdue`, or they would have passed for the wrong reason.

**Cost.** With a slow ledger, up to 256 waiting requests are looked up each second.

**Test.** `TestAnOutageLeavesNoLongTrustInTheStream`.
