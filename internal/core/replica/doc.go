// Package replica is one signer's whole part in the protocol, as a deterministic state machine.
// The real signer and the seeded simulation run this same code.
//
// A request passes through these parts, each a type that owns its state:
//
//	intake         it joins its requester's lane, and then one of the signer's blocks (share.go, propose.go)
//	executor       package order yields an epoch, package treasury plans it, and the signer attests it
//	answerer       once a quorum has derived that epoch, the client gets its answer
//	cosign         gathers signatures, and submits the transaction
//	follower       the ledger's feed shows it, and the signer reports that in a block
//	confirmations  once a quorum has attested the ledger's entry, waiters and streams hear of it
//
// A lookup needs no block: the readIndex asks the peers how far the signer must have got.
//
// The executor's storage keeps the disk up to date. The recovery compares the signer with its peers
// at every start, and transfer.go catches up whenever it has fallen behind. The repairer mends
// what the disk has damaged, and scrub.go looks for that. The lookout watches
// for whatever stalls payments, and stall.go gives the reasons. Its parts hold the peers' words
// (troubles.go), their deeds (duties.go), the signer's own lag (lag.go) and the funds (shortfall.go).
//
// The caller feeds events through the methods of [Replica], then calls [Replica.Advance] and
// carries out the [Effects]. A replica reads no clock and starts no goroutine. It does call its
// [store.Disk], and syncs whatever an effect or an answer rests on before it lets that out.
package replica
