package group

import (
	"errors"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
)

// reviewDamage settles what the store has left in doubt after damage, before anything else reads the disk.
func (e *env) reviewDamage() error {
	if e.disk.Facts.Get(store.Suspect) != nil {
		if err := e.auditState(); err != nil {
			return err
		}
	}
	return reviewLosses(e.disk.Facts)
}

// auditState checks a suspect state whole against its certificate.
func (e *env) auditState() error {
	proof, err := e.provenState()
	if err != nil {
		return err
	}
	var certified checkpoint.Summary // none: a copy then completes the state
	if proof != nil {
		certified = proof.State
	}
	if err := errors.Join(checkpoint.Audit(e.disk.State, certified), e.disk.State.Sync()); err != nil {
		return err
	}
	if proof == nil {
		err = e.floorFromProgress()
	} else if proof.Epoch < NeededHistory(e.disk.Facts) {
		err = e.boundSetback()
	}
	if err != nil {
		return err
	}
	return e.disk.Facts.Put(store.Changes{store.Suspect: nil})
}

// provenState makes the most of what the disk holds, and returns the proof of the state that it should be, or nil.
// It finishes a copy that was being installed, and lists the pages again if the index has lost some of the manifest.
func (e *env) provenState() (*catchup.StateProof, error) {
	state := e.disk.State
	if status, _, _ := checkpoint.ReadStatus(state); status == checkpoint.Installing {
		if err := checkpoint.Resume(state); err != nil && !signOfDamage(err) {
			return nil, err
		}
	}
	stored, err := storedProof(state)
	wanted := stored
	if repeated := repeatedProofs(e.disk.Facts); wanted == nil && len(repeated) > 0 {
		wanted = repeated[0]
	}
	if err == nil && wanted != nil {
		err = checkpoint.Relist(state, wanted.State)
	}
	if err != nil {
		return nil, err
	}
	listed, err := checkpoint.ListedSummary(state)
	status, _, _ := checkpoint.ReadStatus(state)
	if err != nil || status == checkpoint.Whole && stored != nil && stored.State == listed && e.parser.certifies(stored) {
		return stored, err
	}
	return e.restoreProof(nil)
}

// floorFromProgress takes a missing floor from the order's progress, if that is sound. A folder has none before its
// first start, and without one the signer can't stay intact through a copy.
func (e *env) floorFromProgress() error {
	id, _ := checkpoint.SegmentID(keyProgress)
	damaged, err := checkpoint.Damaged(e.disk.State)
	stored, _ := e.disk.State.Get(keyProgress)
	if err != nil || stored == nil || damaged[id] != checkpoint.Unharmed || e.disk.Facts.Get(factFloor) != nil {
		return err
	}
	return e.relyOn(e.parser.Group.ReadProgress(codec.NewReader(stored)).Next - 1)
}

// boundSetback treats a state that has gone back below the floor as a gap, since the logs may no longer lead on from it.
func (e *env) boundSetback() error {
	bounds, own := store.Bounds{Key: NeededHistory(e.disk.Facts) + 1}, e.parser.BlocksOf(e.self)
	blocksErr := e.disk.Blocks.Read(0, func(round uint64, block []byte) bool {
		if bounds.Key = max(bounds.Key, round); round > bounds.Note && own(block) {
			bounds.Note = round
		}
		return true
	})
	historyErr := e.disk.History.Read(bounds.Key, func(epoch uint64, _ []byte) bool {
		bounds.Key = max(bounds.Key, epoch+1)
		return true
	})
	if err := errors.Join(blocksErr, historyErr); err != nil {
		return err
	}
	return store.RaiseGaps(e.disk.Facts, bounds)
}
