// Package replica is one signer's whole part in the protocol, as a deterministic state machine.
// The real signer and the seeded simulation run this same code.
//
// A [Replica] runs a treasury as the state machine of a [group.Member] (machine.go), which owns the order, the disk
// and catch-up. While the member has a state, running.go shows the parts that rest on it, and what each is given.
// None of them holds the treasury. They know it through a [plan.Runner]: by its status, and by read jobs.
//
// A request passes through these, each a type that owns its state:
//
//	calls          lets it in, if readiness and admission allow that
//	intake         it waits in its requester's lane
//	proposer       it joins one of the signer's blocks, for which demand has asked
//	group          orders an epoch, has the runner plan it, and attests the result
//	answerer       once a quorum has derived that epoch, the client gets its answer
//	cosign         gathers signatures, and submits the transaction
//	follower       the ledger's feed shows it, and the signer reports that in a block
//	confirmations  once a quorum has attested the ledger's entry, waiters and streams hear of it
//
// A lookup needs no block: the readIndex asks the peers how far the signer must have got. The meter sets
// the pace of the rounds, and the agreement says how much a quorum has derived.
//
// An era ends on the operators' vote: era.go has the signer's part, and says what the caller must do then.
//
// The monitor holds the facts about whatever stalls payments: the peers' words (troubles.go), their deeds
// (duties.go), the signer's own lag (lag.go) and the funds (shortfall.go). The healthCheck keeps those up
// to date, and the diagnosis gives the reasons.
//
// The caller feeds events through the methods of [Replica], then calls [Replica.Advance] and
// carries out the [Effects]. If it lets the plan be lent, [Replica.Lend] follows. A replica reads no clock and starts
// no goroutine. It does call its [store.Disk], and syncs whatever an effect or an answer rests on before it lets that out.
package replica
