package checkpoint

import (
	"errors"
	"fmt"

	"quorate/internal/base/store"
)

// The package's own keys. Each prefix is followed by a segment's id.
const (
	keyStatus         = "\x00checkpoint/status"  // a [Status], and then the certificate
	keyBranchSeal     = "\x00checkpoint/seal"    // see [lazyManifest]
	prefixBranch      = "\x00checkpoint/branch/" // followed by a branch's prefix
	prefixManifest    = "\x00checkpoint/manifest/"
	prefixHint        = "\x00checkpoint/hint/"
	prefixDamaged     = "\x00checkpoint/damaged/" // a [Harm]
	prefixStaged      = "\x00checkpoint/staged/"
	prefixStagedEntry = prefixStaged + "entry/"
	prefixStagedData  = prefixStaged + "data/"
)

// Status says what a disk holds of the replicated state. The values are stored.
type Status byte

// The statuses.
const (
	Unindexed  Status = iota // no manifest: nothing, or a state that [Index] has yet to read
	Partial                  // part of a copy
	Installing               // a whole copy that has yet to replace the rest; see [Resume]
	Whole
)

// ReadStatus returns a disk's status, and the certificate that was stored with its state, if any.
func ReadStatus(disk store.Reader) (Status, []byte, error) {
	value, err := disk.Get([]byte(keyStatus))
	switch {
	case err != nil || value == nil:
		return Unindexed, nil, err
	case len(value) == 0 || Status(value[0]) > Whole:
		return Unindexed, nil, fmt.Errorf("%w: the state's status", store.ErrCorrupt)
	}
	return Status(value[0]), value[1:], nil
}

func setStatus(b *store.Batch, s Status, certificate []byte) {
	b.Set([]byte(keyStatus), append([]byte{byte(s)}, certificate...))
}

// indexBatch is about how many bytes Index writes at once.
const indexBatch = 1 << 20

// Index reads the whole state on an unindexed disk, and gives it a manifest.
func Index(disk store.KV) error {
	var batch store.Batch
	var failed error
	open := map[int]*indexing{} // by length of key: only such segments can interleave
	err := disk.Scan([]byte(FirstKey), nil, func(key, value []byte) bool {
		id, slot := segmentOf(key)
		if s := open[len(id)]; s == nil || s.id != id {
			s.store(&batch)
			open[len(id)] = &indexing{id: id}
		}
		open[len(id)].pages = append(open[len(id)].pages, newPage(slot, value))
		if batch.Len() >= indexBatch {
			failed = disk.Write(&batch)
			batch.Reset()
		}
		return failed == nil
	})
	if err := errors.Join(err, failed); err != nil {
		return err
	}
	for length := range MaxKey + 1 {
		open[length].store(&batch)
	}
	setStatus(&batch, Whole, nil)
	return disk.Write(&batch)
}

type indexing struct {
	id string
	pages
}

func (s *indexing) store(b *store.Batch) {
	if s != nil {
		storeEntry(b, prefixManifest, s.segment(s.id))
		storeHint(b, s.id, s.pages)
	}
}

// endOf returns the first key after all that have a prefix, which must end in a slash.
func endOf(prefix string) []byte { return []byte(prefix[:len(prefix)-1] + "0") }

func scanPrefix(disk store.Reader, prefix string, each func(rest string, value []byte)) error {
	return disk.Scan([]byte(prefix), endOf(prefix), func(key, value []byte) bool {
		each(string(key[len(prefix):]), value)
		return true
	})
}

// Disown adds to b what makes an indexed state [Partial]. A copy then fetches only the segments that differ.
func Disown(b *store.Batch) {
	discard(b)
	setStatus(b, Partial, nil)
}
