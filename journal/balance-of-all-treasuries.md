# A gateway of all treasuries was unhealthy in a sound group

Found by an independent tester of the gateway, with signers 0 to 30 ms away. Events without a cursor failed too, with a final `malformed`.

**Cause.** When signers' epochs differ, `Client.Balance` asks for the figures of one epoch. Signers keep none for `ADDRESS.all`.

**Fix.** There each figure only rises, so the client takes the middle of each. The test is `TestTheCursorOfAllTreasuriesNeedsNoCommonEpoch`. The four figures may be of different moments within the call.
