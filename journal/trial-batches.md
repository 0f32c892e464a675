# A batch that was signed for a trial was paid in production

**Found by** an independent tester of the operator's tools: two testnet charters of 0.2.0 with the same keys, and a batch from 0.2.0's `withdraw`, sent byte for byte to the other group.

**Cause.** Under such a charter a signature names only the address. The tag that names the charter was optional, for the sake of old clients, and read credentials had none.

**Fix.** Off regtest, a signer's API refuses a batch with no tag under any version of the plan, and version 4 passes over one that an old or faulty signer orders. Which blocks are valid is unchanged. A read credential must name the fingerprint. Old signers take only the address, so clients send both credentials, in two headers.

A switch in the policy for old clients was left out, since it would keep the hole open. Regtest stays open, as it is for new charters: nothing there is worth anything.

**Tests.** `TestOnlyRegtestTakesTheAddressAlone`, `TestAnOrderedBatchThatNamesNoCharterIsPassedOver` and `TestACredentialNamesAnEarlyCharterAndStillSuitsEarlierSigners`.

**Cost.** In such a group, clients of 0.2.0 can't use an upgraded signer, and those of 0.3.0 can't read there, which includes the operators' commands. So clients are upgraded first. Until the last signer is, the old ones take what they always did.
