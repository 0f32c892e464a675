# After the ledger's restart, chained payments returned at one a second

**Found by** an independent tester of the ledger. Two requesters' payments spent each other's unconfirmed change, and the node lost its mempool. 75 s later a third to a half were still missing, and health blamed the ledger.

**Cause.** Each requester has a queue, and we had assumed that no template waits for another queue's, since the plan spends only what the ledger has shown. That is false once the mempool is lost. A child that came before its parent was refused, and waited for its batch's timeout of up to 4 s.

**Fix.** A call lists its templates in their numbers' order, across queues. One that lacks an input is offered again, with its descendants, when the ledger shows its parent. Ordering alone would not do, since a chain also crosses collectors. All 200 payments were now confirmed after the ledger's own delay.

**Cost.** A hash for each template shown, only while some template lacks an input.

**Test.** `TestAChainAcrossQueuesReturnsInAFewCalls`.
