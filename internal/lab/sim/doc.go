// Package sim runs a whole group of real replicas in one goroutine, on a simulated network, clock,
// disk and ledger, and checks the five promises at every step. Everything follows from one seed, so
// a failure replays exactly.
//
// Start with [Run] in sim.go, which draws a scenario and plays its acts. Then:
//
//	node.go       one signer's process: it feeds a replica and carries out its effects
//	network.go    the links between signers, and limits.go what they and the disks hold
//	ledger.go     an independent model of the ledger
//	clients.go    requesters, and operators.go their operators
//	faults.go     what goes wrong; storm.go says when, and restore.go puts back old copies
//	liar.go       what a lying signer does to its messages; forge.go to its blocks
//	schemes.go    what it sends of its own accord; stonewall.go how it treats a peer's recovery
//	eras.go       the end of an era, seats.go a change of members, and wallets.go of their wallet keys
//	closures.go   old wallets are closed, and their former holders spend what is left there
//	upgrade.go    the cut, on the folders that past.go has an old release leave
//	check.go      promises 1 to 4, judged from signatures, answers, disks and the ledger
//	money.go      fees, the volume limit, refusals and balances
//	bounds.go     each signer's memory, disk and work in a turn
//	progress.go   promise 5 during the faults; finish.go after them, with the final audit
//
// The files in testdata are named scenarios, which run under the same checks.
//
// ECDSA is replaced by a tag that names the signer and the transaction. Ed25519 is real.
package sim
