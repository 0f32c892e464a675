// Package cosign turns templates that a quorum has derived into transactions on the ledger.
//
// It gathers signatures (cosigner.go). Those on one template form a grow-only set, which needs no
// disk because each signer can make its own again, and whoever holds enough of them submits the
// transaction.
//
// Each requester has a queue (queue.go), whose templates are handled in signing batches. Queues take turns at
// signing (signing.go). Each batch has a signing set (roster.go) that says who signs and who collects. One that
// falls silent gets a stand-in (standin.go). Signers that disagree about a signing set lose time, never safety:
// until the ledger shows the transactions, timeouts bring in more signers and more collectors (batch.go).
// Calls to the ledger are paced (submit.go), and its verdicts may call for another (verdicts.go).
// A signer whose own node has a transaction still signs for peers whose nodes lack it (stragglers.go).
// If nothing helps, obstacle.go says why.
//
// Everything here is a pure state machine. Signing, checking and submitting are [Effects] that the
// caller carries out and reports back.
package cosign
