# Steady deposits kept a successor paused

**Found by** an independent tester of the salvage of several treasuries, on btcd.

**How it showed.** An id was unpaid, and a customer paid an old address in every block. Each move was confirmed with a new coin beside it, so `resume` always said to move the funds first.

**Cause.** It counted every coin. A signed payment names its inputs, so a deposit that comes after the signers have ended can pay nothing.

**Fix.** Each check lists the deposits that were unspent when it ended its signer. Only those count, and the outputs of the group's own transactions, since a payment may be chained to a merge that is mined later. Enough checks must find too little left. A member's second check keeps the list of its first, or checking what is left would itself hold up the resume.

| what marks "before" | verdict |
|---|---|
| A position or a height | On Bitcoin, a deposit comes in a later entry if its address is searched later. An old coin would pass for new. |
| The inputs of the folder's templates | A check with no folder has none. |
| Eight bytes of each deposit's txid | Chosen. A collision only makes a coin count. |

**Cost.** Up to ten bytes in a check for each such deposit, and another pass over the history. Beyond a million of them, every coin counts until a check after the move.

**Tests.** `TestOnlyCoinsThatASignedPaymentCanSpendHoldUpASuccessor`, and on btcd `TestASalvageEndsThoughAPaymentIsLateAndDepositsGoOn`. `unpaid-resume.txtar` had expected a deposit after the checks to block. It now expects that of one before a check.
