# A former requester got no receipts

**Found by** an independent tester of the clients. For a key that had become a reader's, `status --receipt` always blamed absent signers.

**Cause.** Such a key now reads under its old name. But clients keep only receipts that bear their own name, and took it to have none.

**Fix.** They take the former name. A page of names has those in a field of their own, so that programs of 0.5.0 see the same `names`.

**Tests.** `TestAFormerRequesterThatStillReadsGetsReceipts`, and Python's `LateCancelTest`.
