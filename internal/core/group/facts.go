package group

import (
	"encoding/binary"

	"quorate/internal/base/store"
)

// What only this member knows of itself. These lie in the superblock, so that all in the state can be fetched again.
const (
	// factIntegrity is an [Integrity]; absent, it is NotIntact. While there are gaps, their bounds follow.
	factIntegrity store.Fact = "replica/witness"
	// factGaps holds bounds for all the gaps that the logs have had. They outlast the repair, because a signer
	// may get past a gap without the blocks that were in it, and the log's own bounds then say nothing of those.
	factGaps store.Fact = "replica/gaps"
	// factHalt holds the cause for which the signer has halted.
	factHalt store.Fact = "replica/halt"
	// factMark is the signer's own [Machine.Mark].
	factMark store.Fact = "replica/mark"
	// factFloor begins with the epoch of the last checkpoint that the signer has relied on to be durable. The logs
	// may lack what came before it.
	factFloor store.Fact = "replica/epoch"
	// factProofs repeats the proofs of the latest stored checkpoints, newest first: see [withProof].
	factProofs store.Fact = "replica/proofs"
)

// NeededHistory returns the first epoch of which a start needs the history, for [store.Salvage].
func NeededHistory(facts store.Facts) uint64 {
	epoch, _ := binary.Uvarint(facts.Get(factFloor))
	return epoch
}

// TookPart reports whether a signer may have signed a block with a disk. On one that began empty, it stores its integrity first.
func TookPart(disk store.Disk) bool { return disk.Facts.Get(factIntegrity) != nil }

// KeptAll reports whether a disk shows that it has all that its member ever acknowledged. A copy doesn't, nor does
// one that was emptied or damaged, until its signer has recovered.
func KeptAll(facts store.Facts) bool {
	integrity, _ := readIntegrity(facts.Get(factIntegrity))
	return integrity == Intact && facts.Get(store.Copied) == nil
}

// relyOn makes the state durable, and then raises the floor to its checkpoint's epoch. It may run in any goroutine.
func (e *env) relyOn(epoch uint64) error {
	if err := e.disk.State.Sync(); err != nil {
		return err
	}
	return e.facts.raiseFloor(epoch)
}

// put stores a fact durably, and reports whether it could.
func (e *env) put(fact store.Fact, value []byte) bool {
	return e.err == nil && e.OK(e.disk.Facts.Put(store.Changes{fact: value}))
}
