// Package replica is one signer's whole part in the protocol, as a deterministic state machine.
// The real signer and the seeded simulation run this same code.
//
// A request passes through these files:
//
//	intake.go    it joins the queue, and then the signer's next block
//	execute.go   package order yields an epoch, and package treasury plans it
//	answer.go    once a quorum has voted for that epoch, the client gets its answer
//	replica.go   package cosign gathers signatures, and submits the transaction
//	follow.go    the ledger's feed shows it, and the signer reports that in a block
//
// recover.go and transfer.go catch up at every start, and whenever the signer falls behind.
//
// The caller feeds events through the methods of [Replica], then calls [Replica.Advance] and
// carries out the [Effects]. A replica reads no clock and starts no goroutine. It does call its
// [store.Disk], and syncs whatever an effect or an answer rests on before it lets that out.
package replica
