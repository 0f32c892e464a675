# Regtest groups took each other's signatures

**Found by** an independent review of the documented limits. Two charters on the same wallet keys both accepted a credential or a batch that named only the address.

**Cause.** Regtest takes the address alone, for the oldest clients and for a Python client that has no charter. Nothing in such a signature tells two charters apart, so one of them must refuse it.

| option | verdict |
|---|---|
| Every regtest group demands the fingerprint | [Built once, and undone](receipts-and-charters.md). It also stops 0.5.0's Python client without a charter. |
| Only charters of plan 6 do | On paper. It closes the hole for new groups, in blocks too, but that client stops working with each new `quorate dev`. |
| A field in the charter | On paper. Earlier clients could not load it. |
| **Only a key's first charter takes the address** | Chosen. A `FIRST-` file beside the key names it. |

The check is the API's, so blocks are valid as before, and signers may differ during an upgrade.

**Cost.** One small file for each regtest signer. A later charter on the same keys refuses clients that name only the address.

**What remains.** Keys that were copied without that file, or whose folder can't be written, are first twice. A lying signer can bring a batch past the API. And the first charter takes what a client signed for the address, even if it meant the second.

**Tests.** `TestOnlyAKeysFirstRegtestCharterTakesTheAddressAlone` and `TestAStrictSignerTakesNoBatchForTheAddressAlone`. `TestACredentialHoldsInOnlyOneOfTwoRegtestGroups` is still expected to fail.
