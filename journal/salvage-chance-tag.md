# A chance tag made a salvage refuse true records

**Found by** an independent tester of the operator's tools.

**How it showed.** An up-to-date folder and whole records, with txids, were refused: "the records give shop's order-N another payment than its tag". 200,000 equal payments in transactions of two were enough.

**Cause.** Each id's own tag was held against every transaction's. A chance match with an unshared one is harmless, since its true id matches too, and then neither counts. A shared transaction has no such id, so the match passed for proof. So did one with a transaction that the folder knows, if the records left its id out.

**Fix.** One id's tag counts only for a transaction with one payee, which the folder has for no other id.

**Tests.** `TestAnIDThatHasASharedTransactionsTagByChanceIsNotGivenIt` and `TestAChanceTagDoesNotOverruleTheFolder`.

**Cost.** One more pass over the folder's requests. Two forgotten equal payments with one tag still need their txids, or are shared out.
