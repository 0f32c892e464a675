# One rejection was blamed on many transactions

**Found by** reading the logs of an overloaded run.

**How it showed.** The slowest signer logged `stalled cause=rejected` 19 times in 35 s, for 2 to 126 ms each. Each line named another transaction, but all quoted the same input.

**Cause.** The cosigner kept the last rejection that it had checked, and never forgot it. It quoted that for any later transaction that was the oldest, and whose last submission had failed. In an overload many have, since a child can reach the ledger before its parent. The signer also told its peers that the ledger rejects its transactions.

**Fix.** It keeps the transaction with the rejection, and quotes that only for the same one. Dependants need no rule: only the oldest transaction is ever named, and the ledger has shown its parents. A field in each entry would do too, but every payment would carry it.

**Cost.** When a rejected transaction gets through, the next is blamed only once it has been submitted and rejected again.

**What stays.** The run's first rejection was not traced. By reading, a `missing input` that is on its way while the parent shows can still be quoted for its own transaction, until that is submitted again.

**Test.** `TestARejectionIsBlamedOnlyOnItsOwnTransaction`.
