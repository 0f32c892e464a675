# An era's end in an outage of the ledger stops new requests

**Open. Found by** an independent tester. All seven signers had read the ledger before it went down, and calls worked. The operators then ended an era, and new requests and statuses got `unavailable` until the ledger was back.

**Cause.** Each era has a new follower of the ledger, which doesn't know that the last one had checked it. So every signer [acts as if it had just started](../docs/reads.md#when-the-ledger-is-down).

**Not mended, and not tried.** The follower could carry over that it has checked the ledger, together with the mark that it still owes. But that mark keeps a status from going back, so a mistake there would break promise 4. The stall costs less: nothing is paid without the ledger anyway.

**Test.** `TestRequestsAreTakenThoughAnEraEndsWhileTheLedgerIsDown` is expected to fail. It has a request acknowledged in the outage before the era ends, and none afterwards.
