package store

import (
	"bytes"
	"hash/crc32"
	"io"

	"quorate/internal/base/codec"
)

// replayHarm counts the damaged batches that a start has gone on past.
type replayHarm struct {
	batches uint64
	lost    bool // none of one batch's changes could be read
	guarded bool // see [keyGuarded]
}

// take counts a damaged batch, and empties it if its changes can't be told apart.
func (h *replayHarm) take(b *Batch) {
	if h.batches++; !b.parses() {
		h.lost = true
		b.Reset()
	}
}

// severalLost is the value of [Suspect] when more than one batch is damaged, and not all can be read: see [liftFacts].
var severalLost = []byte{1}

// report sets [Suspect].
func (h replayHarm) report(facts Facts) error {
	value := append([]byte{}, facts.Get(Suspect)...)
	if h.lost && h.batches > 1 && !h.guarded {
		value = severalLost
	}
	return facts.Put(Changes{Suspect: value})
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
