# A copy of a row was refused for what a later row took

**Found by** a tester, through the gateway, with no fault.

**How it showed.** The first row of a batch got `fee_limit`, which leaves its id free, and the second was admitted. The first was then refused for good as `insufficient_funds`.

**Cause.** An error has no receipt, so the client sends the open row to further signers, and each copy is judged anew. The plan remembered what had overtaken a row only if the ledger was unchecked.

**Fix.** Under plan 8 it remembers that for a row that is left open for any reason, and answers `short_of_funds` in place of the refusal. It skips a row that lacked the funds in its own turn, and Bitcoin, where neither lack is final. So a dry treasury writes no pages for this. The sums are now added in one pass over the batch, where each admission used to visit every open row.

A receipt for errors would have ended the copies, but not a signer's second look, and every client would have to learn it.

**Test.** `TestACopyOfARowIsNotRefusedForWhatALaterRowTook`.
