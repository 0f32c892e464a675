package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"sync"

	"quorate/internal/base/codec"
)

// Bounds is what is known of a log's records without reading them.
type Bounds struct {
	Key  uint64 // the highest
	Note uint64 // see [Log.Note]
}

// Append appends the encoding of b.
func (b Bounds) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, b.Key), b.Note)
}

// DecodeBounds reads what [Bounds.Append] wrote. Nothing reads as zeros.
func DecodeBounds(data []byte) Bounds {
	r := codec.NewReader(data)
	return Bounds{r.Uvarint(), r.Uvarint()}
}

// Max returns bounds that hold wherever b or c does.
func (b Bounds) Max(c Bounds) Bounds { return Bounds{max(b.Key, c.Key), max(b.Note, c.Note)} }

// extent is the synced part of a log: from the start of segment first to a size in segment last.
type extent struct{ first, last, size uint64 }

// A log's mark has a stamp of its extent. Once the owner has made a note, a second stamp follows, with an extent
// and its bounds. A run without a note, such as one of release 0.2.0, leaves that as it was, and so true.
// Both are repeated in the next sector, since a disk loses whole ones.
func (l *segmentLog) writeMark() error {
	stamps := l.stamps()
	if err := l.mark.writeTwice(stamps[:]); err != nil {
		return err
	}
	l.overlapped = false
	return l.mark.sync()
}

// stampsSize is that of a stamp of three numbers and one of five.
const stampsSize = 29 + 45

func (l *segmentLog) stamps() (both [stampsSize]byte) {
	if b := l.marked; b != nil {
		l.mark.second = stamp(l.first, l.synced.number, l.synced.size, b.Key, b.Note)
	}
	copy(both[:], append(stamp(l.first, l.synced.number, l.synced.size), l.mark.second...))
	return both
}

// writeTwice leaves the sync to the caller.
func (m *mark) writeTwice(text []byte) error {
	sectors := markSectors.Get().(*[2 * pageSize]byte)
	defer markSectors.Put(sectors)
	clear(sectors[:])
	copy(sectors[:], text)
	copy(sectors[pageSize:], text)
	_, err := m.syncer.WriteAt(m, sectors[:], 0)
	return err
}

// markSectors are shared by all logs. A mark is written in every round.
var markSectors = sync.Pool{New: func() any { return new([2 * pageSize]byte) }}

// wholeSectors pads what goes in the mark's file. To write a part of a sector the kernel must read it, which fails if it
// has gone bad, and no start would have noticed that. Writing all of it mends it.
func wholeSectors(b []byte) []byte { return append(b, zeros[:-len(b)&(pageSize-1)]...) }

// readMark returns what can be read of a log's mark. A stamp that is missing or damaged gives zeros. The second may be
// behind the first, so it stands in for that only if the remains show that they agreed.
func readMark(o Options, dir string) (synced, bounded extent, b Bounds) {
	content, _ := readFile(o.FS, filepath.Join(dir, markFile))
	if o.earlier() {
		content = content[:min(pageSize, len(content))]
	}
	read := func(offset int, numbers ...*uint64) {
		for _, sector := range []int{0, pageSize} {
			rest := content[min(sector+offset, len(content)):]
			if parseStamp(rest[:min(stampSize(len(numbers)), len(rest))], markFile, numbers...) == nil {
				return
			}
		}
	}
	read(0, &synced.first, &synced.last, &synced.size)
	read(stampSize(3), &bounded.first, &bounded.last, &bounded.size, &b.Key, &b.Note)
	if synced == (extent{}) && bounded != (extent{}) && wasStamp(content, stamp(bounded.first, bounded.last, bounded.size)) {
		synced = bounded
	}
	return synced, bounded, b
}

// wasStamp reports whether content began with a stamp before it was damaged: it has the same checksum, or differs in one
// byte. The same numbers would not do, since one bit can turn a later size into an earlier one.
func wasStamp(content, stamp []byte) bool {
	differing, sumAt := 0, len(stamp)-crc32.Size
	for i := range stamp {
		if content[i] != stamp[i] {
			differing++
		}
	}
	return differing <= 1 || bytes.HasPrefix(content[sumAt:], stamp[sumAt:])
}

func (l *segmentLog) Note(value uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noted, l.bounds.Note = true, max(l.bounds.Note, value)
}

// updateBounds takes the bounds for the mark, once all that was flushed is synced. It reports whether they are new.
func (l *segmentLog) updateBounds() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.noted || l.marked != nil && *l.marked == l.bounds {
		return false
	}
	l.marked = new(l.bounds)
	return true
}
