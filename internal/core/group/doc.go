// Package group keeps one member's copy of a replicated state machine: it orders opaque payloads with its
// peers, has the machine apply each epoch, and attests, stores, serves and repairs the result.
//
// Start with machine.go, which says what the group asks of its owner, and member.go, which says how the owner
// drives it. A [Member] lasts for a run. A [State] lasts while the disk holds a whole state: a copy from a
// peer replaces it, and damage suspends it.
//
// An epoch passes through these:
//
//	State     makes the member's blocks (propose.go), and applies what package order decides (execute.go).
//	          It can leave a large epoch to another goroutine (loan.go).
//	attester  links each epoch into the chain of outcomes, and holds the certificates
//	storage   keeps the two logs and the checkpoints on the disk
//
// Seven parts keep a member level with its group, and its disk whole:
//
//	prober    exchanges peer statuses
//	recovery  compares the member with its intact peers, at every start; [Standing] shows the result
//	fetcher   gets and serves single blocks
//	transfer  gets and serves history and copies of the state, as catchUp chooses
//	repairer  mends what the disk has damaged, which the scrubber looks for
//	backing   has the member wait for its backup, or lapse; restored.go and claim.go judge a disk that is a copy
//	archivist moves old records to that backup, and recalls them; custody.go refills what is lacking
//
// The package reads no clock and starts no goroutine. It reads and writes its [store.Disk], and has the
// caller run the syncs: durable.go says what waits for those.
package group
