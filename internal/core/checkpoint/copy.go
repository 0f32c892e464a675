package checkpoint

import (
	"bytes"
	"cmp"
	"errors"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// Copy brings a disk to the state that a certified manifest lists. If the disk has a state, that may
// go on changing meanwhile, and the segments are staged beside it. What was stored outlasts a restart,
// and counts towards any later copy.
type Copy struct {
	disk     store.KV
	target   *Manifest     // a branch that rests is known only by its hash
	own      *lazyManifest // the disk's branches, as far as they are known to be the target's
	unlisted []*branch
	staged   bool
	batch    store.Batch

	settled, omitted Settled // see omit.go
	knowsSettled     bool
}

// NewCopy begins or resumes a copy.
func NewCopy(disk store.KV, target *Manifest) (*Copy, error) {
	status, _, err := ReadStatus(disk)
	if err == nil && status == Unindexed {
		var batch store.Batch
		batch.DeleteRange([]byte(FirstKey), []byte("\xff\xff")) // what no manifest lists
		setStatus(&batch, Partial, nil)
		err = disk.Write(&batch)
	}
	c := &Copy{disk: disk, target: target, staged: status == Whole}
	if !c.staged && err == nil {
		c.own, err = openManifest(disk)
	}
	if err != nil {
		return c, err
	}
	settled, err := ReadSettled(disk)
	if store.IsBadValue(err) {
		settled = everything()
	} else if err != nil {
		return c, err
	}
	return c, c.noteOmitted(settled)
}

// Put stores a missing segment from its encoding, or returns [ErrMismatch].
func (c *Copy) Put(s Segment, data []byte) error {
	batch := &c.batch
	batch.Reset()
	if c.staged {
		if _, err := s.decode(data, func(byte, []byte) {}); err != nil {
			return err
		}
		batch.Set([]byte(prefixStagedData+s.ID), data)
		storeEntry(batch, prefixStagedEntry, s)
	} else if err := fill(c.disk, batch, s, data); err != nil {
		return err
	}
	if s.ID == SettledID {
		settled, _ := s.DecodeSettled(data)
		if err := c.learn(settled); err != nil {
			return err
		}
	}
	return c.disk.Write(batch)
}

// replace adds to b what makes a segment of the state s.
func replace(disk store.Reader, b *store.Batch, s Segment, data []byte) error {
	if err := deleteStored(disk, b, s.ID); err != nil {
		return err
	}
	return storeSegment(b, s, data)
}

// fill is [replace] for an empty batch, and a disk that has few of the segments.
func fill(disk store.Reader, b *store.Batch, s Segment, data []byte) error {
	if err := deleteStored(disk, b, s.ID); err != nil {
		return err
	}
	if b.Len() == 0 {
		b.Fills()
	}
	return storeSegment(b, s, data)
}

func deleteStored(disk store.Reader, b *store.Batch, id string) error {
	bad, err := salvageSegment(disk, id, func(slot byte, _ []byte) { b.Delete(keyOf(id, slot)) })
	for _, value := range bad {
		b.Delete(value.Key)
	}
	return err
}

func storeSegment(b *store.Batch, s Segment, data []byte) error {
	storeHarm(b, s.ID, Unharmed)
	storeEntry(b, prefixManifest, s)
	if s.Size == 0 {
		storeHint(b, s.ID, nil)
		return nil
	}
	ps, err := s.decode(data, func(slot byte, value []byte) { b.Set(keyOf(s.ID, slot), value) })
	storeHint(b, s.ID, ps)
	return err
}

// Install makes the copy the disk's state, durably. Nothing may be missing, and any [Store] on the
// disk is of no further use.
func (c *Copy) Install(certificate []byte) error {
	var batch store.Batch
	stagedErr := scanPrefix(c.disk, prefixStagedEntry, func(id string, entry []byte) {
		if c.target.get(id) != readEntry(codec.NewReader(entry)) { // left from an earlier copy
			batch.Delete([]byte(prefixStagedData + id))
		}
	})
	surplus, err := c.surplus()
	if err := errors.Join(stagedErr, err); err != nil {
		return err
	}
	for _, id := range surplus {
		batch.Set([]byte(prefixStagedData+id), nil)
	}
	storeTable(&batch, c.target)
	batch.Set([]byte(keyBranchSeal), sealOf(certificate, c.target.Summary().Digest))
	setStatus(&batch, Installing, certificate)
	if err := c.disk.Write(&batch); err != nil {
		return err
	}
	return Resume(c.disk)
}

// Resume completes an installation. Each of its steps is one batch, so it may be cut short anywhere.
func Resume(disk store.KV) error {
	_, certificate, statusErr := ReadStatus(disk)
	staged, err := loadEntries(disk, prefixStagedEntry)
	if err := errors.Join(statusErr, err); err != nil {
		return err
	}
	var batch store.Batch
	if err := unstageAll(disk, staged); err != nil {
		return err
	}
	batch.Reset()
	discard(&batch)
	setStatus(&batch, Whole, certificate)
	if err := disk.Write(&batch); err != nil {
		return err
	}
	return disk.Sync()
}

// unstageAll moves the staged segments into the state. One that was damaged meanwhile is left to be mended.
func unstageAll(disk store.KV, staged *Manifest) error {
	var batch store.Batch
	for {
		var failed error
		err := scanPrefix(disk, prefixStagedData, func(id string, data []byte) {
			if failed == nil {
				failed = unstage(disk, &batch, staged.get(id), data)
			}
		})
		bad, ok := errors.AsType[*store.BadValue](cmp.Or(failed, err))
		if !ok {
			return cmp.Or(failed, err)
		}
		s := staged.get(string(bad.Key[len(prefixStagedData):]))
		batch.Reset()
		batch.Delete(bad.Key)
		storeEntry(&batch, prefixManifest, s)
		storeHarm(&batch, s.ID, Wrong)
		if err := disk.Write(&batch); err != nil {
			return err
		}
	}
}

// unstage moves a staged segment into the state. Empty data removes the segment.
func unstage(disk store.KV, batch *store.Batch, s Segment, data []byte) error {
	if len(data) == 0 {
		s = Segment{ID: s.ID}
	}
	batch.Reset()
	var err error
	if bytes.Equal(data, stagedAbsent) {
		err = makeAbsent(disk, batch, s)
	} else {
		err = replace(disk, batch, s, data)
	}
	if errors.Is(err, ErrMismatch) {
		return &store.BadValue{Key: []byte(prefixStagedData + s.ID), Cause: err}
	} else if err != nil {
		return err
	}
	batch.Delete([]byte(prefixStagedData + s.ID))
	return disk.Write(batch)
}

// Discard frees what copies have staged, once the signer has caught up without them.
func Discard(disk store.KV) error {
	staged := false
	err := disk.Scan([]byte(prefixStaged), endOf(prefixStaged), func(_, _ []byte) bool {
		staged = true
		return false
	})
	if staged = staged || store.IsBadValue(err); !staged {
		return err
	}
	var batch store.Batch
	discard(&batch)
	return disk.Write(&batch)
}

func discard(b *store.Batch) { b.DeleteRange([]byte(prefixStaged), endOf(prefixStaged)) }
