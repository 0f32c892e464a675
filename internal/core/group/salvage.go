package group

import (
	"encoding/binary"
	"errors"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
)

// NeededHistory returns the first epoch of which a start needs the history, for [store.Salvage].
func NeededHistory(state store.Reader) uint64 {
	stored, _ := state.Get(keyEpoch)
	epoch, _ := binary.Uvarint(stored)
	return epoch
}

// Vital lists the keys that hold what only this signer knows of itself, for [store.Options]. These seldom change.
func Vital() []string {
	return []string{string(keyIntegrity), string(keyGaps), string(keyHalt), string(keyOwner)}
}

// Repeated lists the key that shows a state to have gone back, for [store.Options].
func Repeated() []string { return []string{string(keyEpoch)} }

// reviewSalvage settles what the store has left in doubt after damage, before anything else reads the disk.
//
// A suspect state is checked whole against its certificate. A signer whose logs have lost records may have
// forgotten what it signed, so it is not intact until it is level again, like one that has just copied a state.
func reviewSalvage(disk store.KV, p *Parser) error {
	var batch store.Batch
	forgot, err := disk.Get([]byte(store.KeyForgot))
	if err != nil {
		return err
	}
	if forgot != nil {
		if err := loseIntegrity(disk, &batch); err != nil {
			return err
		}
		batch.Delete([]byte(store.KeyForgot))
	}
	suspect, err := disk.Get([]byte(store.KeySuspect))
	if err == nil && suspect != nil {
		err = auditState(disk, p, &batch)
	}
	if err != nil || batch.Len() == 0 {
		return err
	}
	if err := disk.Write(&batch); err != nil {
		return err
	}
	return disk.Sync()
}

// mendManifest makes the most of what the disk holds, before the audit judges it. It finishes a copy that was being
// installed, and lists the pages again if the index has lost some of the manifest.
func mendManifest(disk store.KV) error {
	if status, _, _ := checkpoint.ReadStatus(disk); status == checkpoint.Installing {
		if err := checkpoint.Resume(disk); err != nil && !signOfDamage(err) {
			return err
		}
	}
	proof, err := storedProof(disk)
	if proof == nil && err == nil {
		proof, err = repeatedProof(disk)
	}
	if proof == nil {
		return err
	}
	return checkpoint.Relist(disk, proof.State)
}

func auditState(disk store.KV, p *Parser, batch *store.Batch) error {
	var certified checkpoint.Summary
	if err := mendManifest(disk); err != nil {
		return err
	}
	status, stored, _ := checkpoint.ReadStatus(disk)
	proof, err := catchup.DecodeStateProof(stored)
	if err == nil && status == checkpoint.Whole && p.certifies(proof) {
		certified = proof.State
		batch.Set(keyEpoch, binary.AppendUvarint(nil, max(proof.Epoch, NeededHistory(disk))))
		if proof.Epoch < NeededHistory(disk) { // the state has gone back
			certified = checkpoint.Summary{}
		}
	} else if proof, err = restoreProof(disk, p, nil); err != nil {
		return err
	} else if proof != nil {
		certified = proof.State
	}
	batch.Delete([]byte(store.KeySuspect))
	if err := checkpoint.Audit(disk, certified); err != nil || certified != (checkpoint.Summary{}) {
		return err
	}
	// The epoch may have been lost with the certificate. The order's progress has it too, if that is sound.
	id, _ := checkpoint.SegmentID(keyProgress)
	damaged, err := checkpoint.Damaged(disk)
	if stored, _ = disk.Get(keyProgress); stored == nil || damaged[id] != checkpoint.Unharmed {
		return errors.Join(err, loseIntegrity(disk, batch))
	}
	next := p.Group.ReadProgress(codec.NewReader(stored)).Next
	batch.Set(keyEpoch, binary.AppendUvarint(nil, max(next-1, NeededHistory(disk))))
	return err
}
