package store

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/codec"
)

// replayHarm counts the damaged batches that a start has gone on past.
//
// From the first one on, the index's end stays where it is. So a start that is interrupted meets the damage again,
// and the flags are set only after the last batch, which may be the owner's deletion of earlier flags.
type replayHarm struct {
	batches uint64
	lost    bool   // none of one batch's changes could be read
	guarded bool   // none of them changed a vital key
	covered uint64 // so many came before a sound batch that gives all vital keys anew
}

// take counts a damaged batch, and empties it if its changes can't be told apart.
func (h *replayHarm) take(b *Batch) {
	if h.batches++; !b.parses() {
		h.lost = true
		b.Reset()
	}
}

// flags returns the changes that tell the owner. It notices one lost batch by writing what it must not forget in two,
// so it is told when both may be gone.
func (h replayHarm) flags() *Batch {
	b := new(Batch)
	switch b.Set([]byte(KeySuspect), nil); {
	case !h.lost || h.batches == 1:
	case h.guarded || h.covered == h.batches:
		b.Set([]byte(keyBehind), nil)
	default:
		b.Set([]byte(KeyForgot), nil)
	}
	return b
}

// recordHarm sets the flags, and durably moves the index past the damage.
func (s *diskKV) recordHarm(h replayHarm) error {
	if h.batches == 0 {
		return nil
	}
	changes := s.db.NewBatch()
	defer release(changes)
	err := cmp.Or(addChanges(changes, h.flags(), position{}, nil), changes.Set([]byte(keyEnd), s.volumes.last.stamp(), nil))
	if err == nil {
		err = changes.Commit(pebble.NoSync)
	}
	if s.forget(); err != nil {
		return err
	}
	return s.flushIndex()
}

// reframe reads the batch that follows a position, if its header is damaged. It tries the end of each change as the
// end of the batch. The batch is sound if either checksum in the header then agrees. Failing that, it ends where the
// next one begins, or the volume ends.
func reframe(file io.ReaderAt, size uint64, at position, b *Batch) (found, sound bool, err error) {
	if at.offset+batchHeaderSize > size {
		return false, false, nil
	}
	rest := make([]byte, size-at.offset)
	if _, err := file.ReadAt(rest, int64(at.offset)); err != nil {
		return false, false, err
	}
	// A torn write was erased here, or the header is sound, and it is another batch's or the batch is cut short.
	if _, _, _, intact := parseBatchHeader(rest); intact || isZeros(rest) {
		return false, false, nil
	}
	header, body := rest[:batchHeaderSize], rest[batchHeaderSize:]
	var length int
	var sum uint32
	for r := codec.NewReader(body); r.Err() == nil; skipChange(r) {
		end := len(body) - r.Len()
		sum, length = crc32.Update(sum, castagnoli, body[length:end]), end
		want := stamp(at.batch+1, uint64(length), uint64(sum))
		const sumAt, checksumAt = 1 + 8 + 8, 1 + 8 + 8 + 8
		sound = length > 0 && bytes.Equal(header[sumAt:checksumAt], want[sumAt:checksumAt]) || bytes.Equal(header[checksumAt:], want[checksumAt:])
		if next, _, _, _ := parseBatchHeader(body[end:]); sound || next == at.batch+2 || r.Len() == 0 {
			b.data = body[:length]
			return true, sound || length == 0, nil
		}
	}
	return false, false, nil
}
