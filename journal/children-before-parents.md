# A signer went blind to a chain of payments

**Found** by an independent tester of the Bitcoin back end. After a burst from one coin, signers said `no-ledger` about a transaction that their node held, until the next block.

**Cause.** A signer noted the child that it had submitted before a listing of the mempool showed the parent. It found no coin of the group's there, and kept that verdict until the index moved.

**Fix.** Each new candidate has those judged again that have an input of unknown origin.

**Cost.** None for the group's own transactions, once their parents are known.

**Test.** `TestAChainIsFoundThoughItsChildrenComeFirst`.
