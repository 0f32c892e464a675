// Package receipt lets anyone who knows a group's keys check what one signer says of a request.
//
// Signers keep two hash chains. The [Outcomes] chain has a link for each epoch, over the requests
// that it admitted or refused. The [Confirmations] chain has a link for each entry of the ledger,
// over the requests that it paid. A link holds its facts in a Merkle [Tree], and every block's
// signature also covers the heads of both chains. So proof costs the group no further signature.
// A block's hash begins with the charter's fingerprint, which ties a receipt to one group. For older
// requests, package notary makes links [OnDemand].
//
// Start with [Verifier.Check] on the client's side, and with [Cover] on the signer's. docs/receipts.md
// gives the bytes, for other languages.
package receipt
