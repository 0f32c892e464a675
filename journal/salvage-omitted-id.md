# An unpaid id took the payment of one that the records left out

**Found by** our own review of [equal payments](salvage-equal-payments.md).

**How it showed.** The records listed an unpaid id, and left out a paid one with its address and amount. The first was handed over as `confirmed`, and the second was new to the successor.

**Cause.** A tag counted only where it matched. One that matched no id was passed over, since a shared transaction's is of all its ids.

**Fix.** Once the payments are given out, each tagged transaction that was given by address and amount alone has its tag computed from all its requests. If that differs, its payments have no id. `succession check` does the same. A txid in the records overruled it, since a wallet's lock time looks like a tag. [That was wrong](salvage-shared-out-tags.md). A transaction is passed over if one of its outputs may be a request's that has no claim: one to a foreign address, or to the treasury itself.

**Tests.** `TestAnUnpaidIDTakesNoPaymentThatWasMadeForAnother`. Two steps of `test/cli/halted.txtar` gave a payment to a misnamed id and expected success. They now expect the refusal.

**No fix for earlier plans.** Their transactions have no tag. The folder, the ledger and the records are then byte for byte those of a group that did pay the listed id. Asking for a txid would not help: a requester that was never told one can only copy it from the error, which is the same guess. `TestAnUnpaidIDTakesNoUntaggedPaymentOfAnOmittedOne` is expected to fail.

**Cost.** About 50 more bytes for each tagged transaction, by the size of the entry.
