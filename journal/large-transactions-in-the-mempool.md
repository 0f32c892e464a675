# Large transactions in the mempool kept signers from their nodes

This fix has since been replaced by [bounds in bytes](calls-to-a-node.md).

**Found by** an independent tester of the operator's tools. The mempool had 70 transactions of 375 kB. Signers that started then, each 24 Mbit/s from btcd, took no request in 81 s.

**Cause.** One call asked for 200 transactions, whatever their size, and has 15 s. Its failure dropped all that the poll had fetched, so each try was the same.

**Fix.** A call that gets no answer is made again ten transactions at a time. That is at most a block's size, which the link must carry anyway. What was fetched outlasts an error.

| option | why not |
|---|---|
| Always ask for ten | Twenty times the round trips, for a mempool of 100,000. |
| Read the sizes from the verbose listing | That is several times larger than the plain one, in one call. |
| Count only silence against the 15 s | A node may build the whole answer before it sends any. |

**Cost.** Each such call wastes its 15 s. The tester's case now pays after 34 s, and its control after 19 s. A node that hangs during such a call is noticed 15 s later.

**Test.** `TestAMempoolIsReadThoughOneCallCannotCarryIt`.
