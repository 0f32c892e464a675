# An unpaid id took the payment of one that the records left out

**Found by** our own review of [equal payments](salvage-equal-payments.md).

**How it showed.** The records listed an unpaid id, and left out a paid one with its address and amount. The first was handed over as `confirmed`, and the second was new to the successor.

**Cause.** A tag counted only where it matched. One that matched no id was passed over, since a shared transaction's is of all its ids.

**Fix.** Once the payments are given out, each tagged transaction that was given by address and amount alone has its tag computed from all its requests. If that differs, its payments have no id. `succession check` does the same. A txid in the records overruled it, since a wallet's lock time looks like a tag. [That was wrong](salvage-shared-out-tags.md). A transaction is passed over if one of its outputs may be a request's that has no claim: one to a foreign address, or to the treasury itself.

**Tests.** `TestAnUnpaidIDTakesNoPaymentThatWasMadeForAnother`. Two steps of `test/cli/halted.txtar` gave a payment to a misnamed id and expected success. They now expect the refusal.

**No fix for earlier plans.** Their transactions have no tag. Take two groups that go back to one backup. The first paid X, and halted before its requester heard. The second paid Y, with X's address and amount, and never got X. Both requesters' records list X alone: whole in the first case, and short of Y in the second. The folder, the ledger and the records are then the same, byte for byte, so a salvage does one thing for both:

| it | in the first | in the second |
|---|---|---|
| confirms X | is right | is wrong, and Y is new to the successor |
| calls X unpaid | has X sent under a new id, and paid twice | leaves Y new all the same |
| refuses until the records have a txid | never ends, or has the txid copied from the error, which is to confirm X | the same |

A successor that held every request with that address and amount would not pay Y again. It would still have to answer for X, and would hold honest repeats for ever. Unlike a [missed change of policy](salvage-policy-unconfirmed.md), there is nobody left to ask: the requester has already been asked for all that it sent. `TestAnUnpaidIDTakesNoUntaggedPaymentOfAnOmittedOne` is expected to fail.

**Cost.** About 50 more bytes for each tagged transaction, by the size of the entry.
