# Why the charter still confirms a guessed id

A [tag's key](keyed-tag.md) is a hash of the charter, so a payee who checks receipts can find the payment of a guessed id. This is not mended. The options were judged on paper, and none was built.

A better key must be the same at all signers, unknown to whoever checks a receipt, and at hand in a salvage that has no folder. Without the last, that salvage can't prove which ids were paid.

| option | why not |
|---|---|
| Mix in the requester's first public key | The first policy's keys are in the charter. It would hide later requesters, but only the lost folders say which key was a name's first. |
| Also check receipts with a charter that lacks those keys | The fingerprint is one hash of the whole charter, and clients of 0.5.0 compute it from the file. They would take the shorter file for another group's. Payees also keep the charters that they have. |
| A secret in the replicated state | It is lost with the folders. |
| A secret that signers derive from their key files | Any five must recover it while two lie or are lost. That takes a distributed key generation, whose shares must outlast the folders too. |

Receipts hold only the txid, so the last option would keep them all valid. It is the one to try. It adds a protocol and a secret that operators must keep, and a mistake in it would leave paid ids unproven after a salvage.

**Meanwhile.** Put random digits in ids. `TestTheCharterAloneDoesNotConfirmAGuessedID` is expected to fail.
