# `fleet place` and `fleet move` spoilt their folder

**Found by** two independent testers of the operator's tools, at 36f56d3.

| how it showed | cause | fix | test |
|---|---|---|---|
| A refused `place` had rewritten the plan. A `move` then put a key in another operator's folder, and failed too. | Files were written, and keys renamed, before the checks. | One survey reads the charters and keys, and makes every check, before the first write. | `TestACommandThatFailsChangesNothing` |
| A `move` in a copy without `ledger.pem` gave the node a new key, and payments stopped. | A missing key was made anew. So was the test requester's, and a test treasury's charter. | The directory's or the charters' public key stays. A missing charter is an error. | `TestACopyWithoutSecretsKeepsTheirPublicKeys` |
| One charter was placed twice, and the directory no longer loaded. | Only names were compared. | The survey compares addresses. | `TestARealFleetPlacesEachAddressOnceAndWithItsCoins` |
| A charter with opening coins on one node was placed on another. The first refused the whole directory, and didn't start again. | Nodes were chosen by load alone. | The column `ledger` names the node, and such a charter needs it. A node takes the rest of a directory that is wrong about one treasury. | The same, and `TestOneMisplacedTreasuryHoldsUpNoOther` |
| A test treasury was paid before its node had minted its opening, and could never be founded. | The payment took the first position. | It waits in the outbox until the opening is there. | `TestAPaymentWaitsForItsTreasurysOpening` |

The first fix took any entry at the opening's position for the opening. A tester of it showed a payment, claimed early on the payer's node, staying there. The node now compares the digest (`TestAPaymentThatWasClaimedEarlyIsNoOpening`).

The testers' cases pass on real processes. The fourth's control, which leaves out the column, is now refused as well.

**Cost.** One more column for some lists.
