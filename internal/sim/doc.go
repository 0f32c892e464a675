// Package sim runs a whole group of real replicas in one goroutine, on a simulated network, clock,
// disk and ledger, and checks the five promises at every step. Everything follows from one seed, so
// a failure replays exactly.
//
// Start with [Run] in sim.go, which draws a scenario and plays its acts. Then:
//
//	node.go     one signer's process: it feeds a replica and carries out its effects
//	network.go  the links between signers
//	ledger.go   an independent model of the ledger
//	clients.go  requesters and operators
//	faults.go   what goes wrong, and when
//	liar.go     what a lying signer does to its messages
//	check.go    the promises, judged from signatures, answers, disks and the ledger
//	finish.go   progress once faults end, and the final audit
//
// ECDSA is replaced by a tag that names the signer and the transaction. Ed25519 is real.
package sim
