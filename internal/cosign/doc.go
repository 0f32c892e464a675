// Package cosign turns planned templates into transactions on the ledger, in two phases.
//
// Phase one is the vote (tally.go): a template may be signed once a quorum has derived the same
// hash chain up to it. Phase two (cosigner.go) gathers signatures. Those on one template form a
// grow-only set, which needs no disk because each signer can make its own again, and whoever holds
// enough of them submits the transaction.
//
// Templates are handled in slices. Each slice has a crew (crew.go) that says who signs and who
// collects. Signers that disagree about a crew lose time, never safety: until the ledger shows the
// transactions, timeouts bring in more signers and more collectors (slices.go).
//
// Everything here is a pure state machine. Signing, checking and submitting are [Effects] that the
// caller carries out and reports back.
package cosign
