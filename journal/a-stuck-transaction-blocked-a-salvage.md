# One cheap transaction blocked a whole salvage

**Found by** an independent tester of the operator's tools. A group died with a payment in the mempool, and fees rose. After 150 blocks, `succession salvage` still refused. A move that paid too little could not be replaced either.

**Cause.** `salvage`, `check` and `move` refused beside any unconfirmed spend, and a dead group makes no child. A move's sequence was final.

**Fix.** With `--stuck` they go by the confirmed transactions alone. That is the case of a signed payment which no node has, so [late payments](salvage-late-payment.md) cover it. `resume` still refuses. A dearer move then replaces the payment, or an earlier move, whose sequence now allows that.

| option | why not |
|---|---|
| Never wait | A group usually dies with payments on their way. Every salvage would need a second round of checks and a vote. |
| Go on once blocks have passed the transaction over | A command keeps no history of the mempool, and each operator's node has seen it for another time. |
| The successor signs a child for the move | It knows no unconfirmed deposit. |

**Cost.** A move must outbid all that it replaces, and nothing warns of a rate below the market's. A move to a successor that release 0.5.0 can read keeps its final sequence, since that release may sign the same file. btcd replaces no transaction with a final sequence.

**Tests.** `TestAMoveReplacesAStuckPaymentAndThenAStuckMove` and `TestAStuckPaymentThatIsMinedAfterAllIsLate`.

## What an independent tester then found

**A second payment, which this fix had caused.** If no folder and no records had the stuck payment's id, no id was unpaid, so `resume` demanded no move. Once the node had dropped the payment, a successor with other funds paid that id again.

My first repair counted such a treasury as having an unpaid id of one satoshi. The tester broke it twice: a second check forgot the count, and one small coin held up an honest salvage. So that is gone. `--stuck` now passes over a payment only if the folder has its template. Its id is then unpaid in the handover, and the usual rule holds up the resume. Any other payment must be waited for (`TestNoSalvagePassesOverAStuckPaymentOfAnUnknownID`).

**Still open.** No move replaces over 100 transactions, a split at btcd, or a move of coins that are too small for a higher rate. `resume` then waits until fees fall (`TestAStuckMoveOfDustHoldsUpNoResume`). If it passed over unconfirmed moves, a successor could begin without its funds, and refuse ids for good.
