# Every signature names the charter

**The problem.** A regtest group that 0.5.0 or earlier had founded took a credential or a batch that was signed for its address alone. Two such groups on the same keys took each other's. [A file beside the key](first-regtest-charter.md) told the first from the second, and [new groups](strict-regtest-groups.md) demanded the fingerprint. An expected failure showed what was left: keys that were copied without that file. And a lying signer could always bring such a batch past the API.

**The rule.** No signer takes the address alone, under any charter. So the `FIRST-` files and the strict copy of a charter are gone, and both clients send one credential, which has the fingerprint. Signers of 0.6.0 accept that one. Their clients' second header is still read.

## In blocks

What makes a block valid can't change while a group is upgraded one signer at a time, so such a batch stays valid. Plan 7 passes over it.

| option | outcome |
|---|---|
| Only the API refuses it | A review tried that, and it passed the expected failure. It leaves the lying signer. |
| The check of a block notes which audience matched | On paper. A stored epoch is replayed without that check, so a restarted signer would differ from its peers. |
| The plan demands a signature for the fingerprint | Written first. It is the same rule for valid blocks, but it would pass over the unsigned batches with which the plan's tests feed old charters. |
| **The plan passes over a batch that is signed for the address, and has no tag** | Chosen. It says what the harm is: that batch is valid in another group's blocks. |

The check first stood where a batch's sender is looked up, which happens for every 32 withdrawals, and again to read ahead. It now runs once for each ordering of a batch.

**Cost.** A regtest group that 0.3.0 to 0.5.0 founded checks one more signature for each batch. No other group does, unless a liar orders a batch with no tag. Clients of 0.2.0 or earlier stop working on regtest, as they had elsewhere. So does a Python client with no charter, which now says so when it is made.

**Tests.** `TestACredentialHoldsInOnlyOneOfTwoOldRegtestGroups`, `TestNoGroupTakesTheAddressAlone` and `TestFromPlan7AnOldRegtestGroupPassesOverABatchForItsAddressAlone`.
