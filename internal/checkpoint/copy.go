package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/codec"
	"quorate/internal/store"
)

// Copy brings a disk to the state that a certified manifest lists. If the disk has a state, that may
// go on changing meanwhile, and the segments are staged beside it. What was stored outlasts a restart,
// and counts towards any later copy.
type Copy struct {
	disk   store.KV
	target []Segment // by id
	staged bool
	batch  store.Batch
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
	segments := slices.SortedFunc(target.all(), func(a, b Segment) int { return strings.Compare(a.ID, b.ID) })
	return &Copy{disk: disk, target: segments, staged: status == Whole}, err
}

// maxMissing bounds a list of missing segments, at about 8 GiB of them.
const maxMissing = 1 << 15

// Missing lists the first segments that the disk lacks now, or has only damaged.
func (c *Copy) Missing() (missing []Segment, err error) {
	damaged, damagedErr := Damaged(c.disk)
	held := make([]bool, len(c.target))
	ownErr := c.compare(prefixManifest, func(s Segment, i int) {
		if i >= 0 && c.target[i] == s && damaged[s.ID] == Unharmed {
			held[i] = true
		}
	})
	stagedErr := c.compare(prefixStagedEntry, func(s Segment, i int) {
		if i >= 0 && c.target[i] == s {
			held[i] = true
		}
	})
	for i := 0; i < len(held) && len(missing) < maxMissing; i++ {
		if !held[i] {
			missing = append(missing, c.target[i])
		}
	}
	return missing, errors.Join(damagedErr, ownErr, stagedErr)
}

// compare visits the entries under a prefix, each with the index of its id in the target, or -1. An old
// state has millions, so they are not kept.
func (c *Copy) compare(prefix string, each func(s Segment, i int)) error {
	next, sound := 0, true
	err := scanPrefix(c.disk, prefix, func(id string, entry []byte) {
		for next < len(c.target) && c.target[next].ID < id {
			next++
		}
		r := codec.NewReader(entry)
		switch s := readEntry(r); {
		case r.Close() != nil || s.ID != id:
			sound = false
		case next < len(c.target) && c.target[next].ID == id:
			each(s, next)
		default:
			each(s, -1)
		}
	})
	if !sound {
		return fmt.Errorf("%w: an entry of the state's manifest", store.ErrCorrupt)
	}
	return err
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
	} else if err := replace(c.disk, batch, s, data); err != nil {
		return err
	}
	return c.disk.Write(batch)
}

// replace adds to b what makes a segment of the state s.
func replace(disk store.Reader, b *store.Batch, s Segment, data []byte) error {
	bad, err := salvageSegment(disk, s.ID, func(slot byte, _ []byte) { b.Delete(keyOf(s.ID, slot)) })
	if err != nil {
		return err
	}
	for _, value := range bad {
		b.Delete(value.Key)
	}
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
	stagedErr := c.compare(prefixStagedEntry, func(s Segment, i int) {
		if i < 0 || c.target[i] != s { // left from an earlier copy
			batch.Delete([]byte(prefixStagedData + s.ID))
		}
	})
	ownErr := c.compare(prefixManifest, func(s Segment, i int) {
		if i < 0 {
			batch.Set([]byte(prefixStagedData+s.ID), nil)
		}
	})
	if err := errors.Join(stagedErr, ownErr); err != nil {
		return err
	}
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
	err := replace(disk, batch, s, data)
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
