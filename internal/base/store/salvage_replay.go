package store

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/codec"
)

// replayHarm counts the damaged batches that a start has gone on past.
//
// From the first one on, the index's end stays where it is. So a start that is interrupted meets the damage again,
// and the flags are set only after the last batch, which may be the owner's deletion of earlier flags.
type replayHarm struct {
	batches int
	lost    bool // none of one batch's changes could be read
}

// take counts a damaged batch, and empties it if its changes can't be told apart.
func (h *replayHarm) take(b *Batch) {
	if h.batches++; !b.parses() {
		h.lost = true
		b.Reset()
	}
}

// recordHarm sets the flags, and durably moves the index past the damage. The owner notices one lost batch by
// writing what it must not forget in two, so it is told when both may be gone.
func (s *diskKV) recordHarm(h replayHarm) error {
	if h.batches == 0 {
		return nil
	}
	changes := s.db.NewBatch()
	defer release(changes)
	err := cmp.Or(changes.Set([]byte(KeySuspect), nil, nil), changes.Set([]byte(keyEnd), s.volumes.last.stamp(), nil))
	if h.lost && h.batches > 1 && err == nil {
		err = changes.Set([]byte(KeyForgot), nil, nil)
	}
	if err == nil {
		err = changes.Commit(pebble.NoSync)
	}
	if s.forget(); err != nil {
		return err
	}
	return s.flushIndex()
}

// reframe reads the batch that follows a position, if one field of its header is damaged. It tries the end of each
// change as the end of the batch, until the header that this would have agrees in all other fields.
func reframe(file vfs.File, size uint64, at position, b *Batch) (found bool, err error) {
	if at.offset+batchHeaderSize > size {
		return false, nil
	}
	rest := make([]byte, size-at.offset)
	if _, err := file.ReadAt(rest, int64(at.offset)); err != nil {
		return false, err
	}
	header, body := rest[:batchHeaderSize], rest[batchHeaderSize:]
	if !slices.ContainsFunc(header, func(b byte) bool { return b != 0 }) { // a torn write was erased here
		return false, nil
	}
	var length int
	var sum uint32
	for r := codec.NewReader(body); r.Err() == nil; {
		end := len(body) - r.Len()
		sum, length = crc32.Update(sum, castagnoli, body[length:end]), end
		if fieldsApart(header, stamp(at.batch+1, uint64(length), uint64(sum))) == 1 {
			b.data = body[:length]
			return true, nil
		}
		skipChange(r)
	}
	return false, nil
}

// fieldsApart counts the fields in which two batches' headers differ: the version, three numbers and the checksum.
func fieldsApart(a, b []byte) (n int) {
	for _, size := range [...]int{1, 8, 8, 8, 4} {
		if !bytes.Equal(a[:size], b[:size]) {
			n++
		}
		a, b = a[size:], b[size:]
	}
	return n
}
