# Go's Status of a confirmed id hung without a quorum

**Found by** an independent tester of the clients. With three signers dead, `Status` ran to its deadline, while four signers said `confirmed` over plain HTTP.

**Cause.** A signer that answers `no_quorum` is down until a probe succeeds, and a probe reads the balance, which needs a quorum. `requester` and `health` were barred in the same way.

**Fix.** For a read, a signer that is down is the last choice, and no longer barred. It still rests after each failure. Batches avoid it as before.

**Test.** `TestAConfirmedIDCanBeReadWithoutAQuorum`.
