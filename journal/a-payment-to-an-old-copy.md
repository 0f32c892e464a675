# A restored ledger node swallowed a payment

**Found by** an independent tester of the runbooks. One of two nodes ran on an old copy, and the other's group paid it meanwhile. Once the newer data was back, the payment was confirmed at the payer and existed nowhere.

**Cause.** A courier deleted a transfer once any history at that address had taken it.

**Fix.** The write that deletes it now adds it to a log, for strays and claims too. Each receiver stores a bookmark in that log, beside its coins. Every second the sender reads the bookmark, delivers all since then again, and moves it. The move is refused if the receiver has restarted in between, since it may then hold other data. A bookmark has a nonce, so one from another history of the sender sends all again.

Numbering the couriers' own calls would send each payment only once. But one address that the receiver refuses would then hold up all the others. Now it holds up only the check.

**Cost.** Each payment between nodes is sent twice, and is kept for ever. For up to a second after the newer data is back, a request could be refused for funds that are about to arrive again.

**Not done.** The payer's audit still follows only payments to home addresses.

**Test.** `TestPaymentsThatAnOldCopyTookArriveOnceTheNewerDataIsBack`. Its first form passed without the fix, because the sender's power loss undid the deletion. It now syncs first.
