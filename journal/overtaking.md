# A payment of very many coins held up later ones

**Found by** an independent tester of the plan, and [left open](many-coins.md): requests that need consolidation were served strictly in turn.

**Fix.** Under version 4, before each consolidation for the first of them, the later ones are paid from the coins that are merged so far. Behind a payment of 200,000 coins, one of 200 now gets its template after one trip to the ledger. They stop once they have taken an eighth of what the first needs. Taking turns without a bound would let a stream of smaller ones starve it. I first allowed as much as it needs itself, and `TestConsolidationsServeTheOldestRequestFirst` failed: it waited 1,334 epochs, where 800 are allowed.

**Tests.** `TestAPaymentOfVeryManyCoinsHoldsUpNoOther`, which was an expected failure, and `TestLaterPaymentsOfManyCoinsCannotStarveTheFirst`.

**Cost.** The first can take an eighth longer, and those beyond that share still wait for it. The line is read once for each round of consolidations, so nothing overtakes in one of over 4,096 requests. A payment's own time still grows with its coins, since each takes five signatures.

**Why the wait stays.** The signatures are a fixed amount of work, so what a later payment gains, the first loses. Whatever share keeps the first from starving, some later payments are beyond it. Raising the share only moves that line.
