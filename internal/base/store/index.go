package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
)

// The index's own keys. Scans and deletions of ranges pass over them.
const (
	prefixReserved = "\x00\x00store/"
	endReserved    = "\x00\x00store0"

	keyEnd       = prefixReserved + "end"      // a stamp of the position up to which the index goes
	keyTally     = prefixReserved + "tally"    // see [tally]
	keySurveyed  = prefixReserved + "surveyed" // a stamp of the last volume at the last reclaiming that ran to its end
	prefixVolume = prefixReserved + "volume/"  // and a full volume's number: a stamp of its size
	endVolumes   = prefixReserved + "volume0"
)

func isReserved(key []byte) bool { return bytes.HasPrefix(key, []byte(prefixReserved)) }

func volumeKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefixVolume), number)
}

// MaxInline is the size of the largest value that the index holds itself.
const MaxInline = 255

// pointer says where in the volumes a value is, and has its CRC-32C.
type pointer struct{ volume, offset, size, sum uint32 }

// A pointer is told from a value by its length and its first bytes. A small value that has both is
// stored like a large one. No value in a folder of format 1 has them: those that are 23 bytes long
// begin with a number in its shortest encoding, or with a format's name.
const (
	pointerTag  = "\x80\x00value"
	pointerSize = len(pointerTag) + 4*4
)

func (p pointer) append(dst []byte) []byte {
	dst = append(dst, pointerTag...)
	for _, n := range [...]uint32{p.volume, p.offset, p.size, p.sum} {
		dst = binary.LittleEndian.AppendUint32(dst, n)
	}
	return dst
}

func asPointer(entry []byte) (pointer, bool) {
	if len(entry) != pointerSize || string(entry[:len(pointerTag)]) != pointerTag {
		return pointer{}, false
	}
	field := func(i int) uint32 { return binary.LittleEndian.Uint32(entry[len(pointerTag)+4*i:]) }
	return pointer{field(0), field(1), field(2), field(3)}, true
}

// index applies the batch that took the volumes from one position to the next. Given checked, it takes a
// damaged batch: see [Options].
func (s *diskKV) index(b *Batch, from, to position, checked func(key []byte) bool, rest func()) error {
	changes := s.db.NewBatch()
	defer release(changes)
	err := addChanges(changes, b, to, checked, rest)
	if from.volume != to.volume && from.volume > 0 && err == nil {
		err = changes.Set(volumeKey(from.volume), stamp(from.offset), nil)
	}
	if err == nil {
		err = changes.Set([]byte(keyEnd), to.stamp(), nil)
	}
	if err != nil {
		return err
	}
	err = changes.Commit(pebble.NoSync)
	s.forget()
	s.volumes.pins.indexed.Store(to.batch)
	return err
}

// addChanges adds the index's entries for the batch that ends at a position.
//
// Given rest, it commits them a step at a time. The index on the disk may then have a part of the batch. But its
// stored end is still before the batch, which is whole in the volumes, so a start applies all of it again.
func addChanges(changes *pebble.Batch, b *Batch, to position, checked func(key []byte) bool, rest func()) (err error) {
	var room [pointerSize]byte
	start := int(to.offset) - b.Len()
	for offset, op := range b.placedOps {
		switch _, ambiguous := asPointer(op.Value); {
		case checked != nil && (!checked(op.Key) || op.Kind != Set && op.Kind != Delete):
			// One bit makes a Set into a DeleteRange, which can reach any key.
		case op.Kind == Delete:
			err = changes.Delete(op.Key, nil)
		case op.Kind == DeleteRange:
			err = deleteRange(changes, string(op.Key), string(op.Value))
		case len(op.Value) <= MaxInline && !ambiguous:
			err = changes.Set(op.Key, op.Value, nil)
		default:
			p := pointer{uint32(to.volume), uint32(start + offset), uint32(len(op.Value)), crc32.Checksum(op.Value, castagnoli)}
			err = changes.Set(op.Key, p.append(room[:0]), nil)
		}
		if err == nil && rest != nil && changes.Count() >= behindKeys {
			err = changes.Commit(pebble.NoSync)
			changes.Reset()
			rest()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func deleteRange(changes *pebble.Batch, from, to string) (err error) {
	for _, r := range [][2]string{{from, min(to, prefixReserved)}, {max(from, endReserved), to}} {
		if r[0] < r[1] && err == nil {
			err = changes.DeleteRange([]byte(r[0]), []byte(r[1]), nil)
		}
	}
	return err
}

// fullVolumes returns the size of each volume that the index lists, by number. That is all but the last.
func (v *view) fullVolumes() (map[uint64]uint64, error) {
	sizes := map[uint64]uint64{}
	var failed error
	err := v.entries([]byte(prefixVolume), []byte(endVolumes), func(key, entry []byte) bool {
		var size uint64
		failed = parseStamp(entry, "the list of volumes", &size)
		sizes[binary.BigEndian.Uint64(key[len(key)-8:])] = size
		return failed == nil
	})
	return sizes, cmp.Or(err, failed)
}
