# Why the charter still confirms a guessed id

A [tag's key](keyed-tag.md) is a hash of the charter, so a payee who checks receipts can find the payment of a guessed id. This is not mended. One option was built, and the rest were judged on paper.

A better key must be the same at all signers, unknown to whoever checks a receipt, and at hand in a salvage that has no folder. Without the last, that salvage can't prove which ids were paid.

| option | why not |
|---|---|
| Mix in the requester's first public key | The first policy's keys are in the charter. It would hide later requesters, but only the lost folders say which key was a name's first. |
| Also check receipts with a charter that lacks those keys | The fingerprint is one hash of the whole charter, and clients of 0.5.0 compute it from the file. They would take the shorter file for another group's. Payees also keep the charters that they have. |
| A secret in the replicated state | It is lost with the folders. See the attempt below. |
| A secret that signers derive from their key files | Any five must recover it while two lie or are lost. That takes a distributed key generation, whose shares must outlast the folders too. |

Receipts hold only the txid, so the last option would keep them all valid. It is the one to try. It adds a protocol and a secret that operators must keep, and a mistake in it would leave paid ids unproven after a salvage.

## The attempt

`experiments/open/secret-tag-key.patch` takes the key from the signature of the first batch under plan 6, which only its requester and the signers have seen. It needs no new message, and changes no receipt. A salvage reads the key from its folder, and tries the charter's too.

The guess then fails, as wanted. But 9 of the 79 tests of succession fail:

| who lacks the key | what happens |
|---|---|
| A salvage from no folder, or from one that is older than the key | Paid ids are `ambiguous`. One that paid the treasury's own address is handed over as `received`, and **would be paid again** (`TestATaggedPaymentToTheTreasuryItselfIsConfirmed`). |
| An operator who checks with such a folder | It refuses a true handover. |
| `succession assign`, which has only the old charter | It refuses a true assignment. |
| A successor that finds a payment mined after its founding | It can't tell whose that is. |

The refusals could be dropped, but those checks would then pass false claims too. So the patch is not kept.

The reason is general. These tools prove a paid id from the charter, the ledger and the id, and a guesser has the same three. Any fix must give them a fourth input, which can then be lost. A key in the charter, sealed to each member, would need only one key file. But it would help no existing group, and clients of 0.5.0 could not load such a charter.

**Meanwhile.** Put random digits in ids. `TestTheCharterAloneDoesNotConfirmAGuessedID` is expected to fail.
