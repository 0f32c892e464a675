package group

import (
	"errors"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// A state that was just founded has no stored proof to repeat. The start derives one.
func TestAMemberThatLosesItsWholeStateKeepsItsProofAndStaysIntact(t *testing.T) {
	disk := memstore.New()
	must(t, found(disk.Disk))
	proof := opened(t, disk.Disk).state.storage.stored.StateProof
	var all store.Batch
	all.DeleteRange([]byte{0}, keyEnd)
	must(t, disk.State.Write(&all), disk.Facts.Put(store.Changes{store.Suspect: {}}))
	m := opened(t, disk.Disk)
	if kept := repeatedProofs(disk.Facts); m.State() != nil || m.Integrity() != Intact || len(kept) != 1 || kept[0].State != proof.State {
		t.Errorf("its integrity is %d, and its proofs are %v", m.Integrity(), kept)
	}
}

func TestAStateThatWentBackBelowTheFloorIsAGap(t *testing.T) {
	disk := memstore.New()
	must(t, found(disk.Disk))
	opened(t, disk.Disk)
	must(t, (&stagedFacts{disk: disk.Facts}).raiseFloor(40), disk.Facts.Put(store.Changes{store.Suspect: {}}))
	if m := opened(t, disk.Disk); m.State() == nil || m.Integrity() != NotIntact || m.recovery.gaps == nil || m.recovery.gaps.Key != 41 {
		t.Errorf("its integrity is %d, and its gaps are %v", m.Integrity(), m.recovery.gaps)
	}
}

func TestTheSuperblockKeepsEachProofThatACrashCouldNeed(t *testing.T) {
	disk := memstore.New()
	for epoch := range uint64(1000) {
		must(t, disk.Facts.Put(store.Changes{factProofs: withProof(disk.Facts, catchup.StateProof{Epoch: epoch})}))
		if epoch == 5 {
			must(t, (&stagedFacts{disk: disk.Facts}).raiseFloor(3))
		}
		kept := repeatedProofs(disk.Facts)
		if kept[0].Epoch != epoch || epoch == 9 && len(kept) != 7 || len(disk.Facts.Get(factProofs)) > maxProofBytes+2 {
			t.Fatalf("at epoch %d it keeps %d", epoch, len(kept))
		}
	}
}
