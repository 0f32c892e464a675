# Another requester's refusal refunded a paid request

Found by an independent tester of the gateway. A key was a requester's and an approver's, and a rotation replaced only the first entry. The gateway then posted everyone's requests. Another requester cancelled its own `order-1`, and the example refunded its customer, who was also paid.

**Cause.** A call that named no requester meant "mine" or "everyone's", by the key's role at that moment. Nothing after that checked the name.

**Fix.**

- Signers keep a key to the name that it has ever had in a treasury, unless the call asks for others. The plan already binds each key to one name for ever, so this holds across restarts, and for every client.
- The gateway stores the name with its cursor. Under a key with another name or none, that treasury's webhooks wait. That covers a new key that is listed as an approver first.
- The manual's recipe and the example check `requester`.

**Tests.** `TestARequesterThatStaysOnAsAReaderGetsNoOthersWebhooks`, `TestWebhooksWaitUntilANewKeyHasTheOldOnesName` and `TestTheExampleHeedsOnlyItsOwnRequestsAndItsCustomersDeposits`.

**Cost.** A reader or operator whose key was once a requester's must ask for `*` to see everyone's. The commands do so.
