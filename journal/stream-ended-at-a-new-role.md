# Events ended for good when their key gained a role

Found by an independent tester of the clients. Making a requester an approver too ended its streams with a final `unknown_requester`.

**Cause.** `checkStillListed` took any change of a key's roles for its removal.

**Fix.** If the key is still listed, the call ends with `unavailable`, and clients go on from their cursor. The test is `TestAStreamWhoseKeyGainsARoleCanBeResumed`. It costs one new stream at each signer.
