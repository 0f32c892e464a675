package store

import (
	"encoding/binary"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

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
// The second stamp is repeated in the next sector, since a disk loses whole ones.
func (l *segmentLog) writeMark() error {
	stamps := stamp(l.first, l.synced.number, l.synced.size)
	if b := l.marked; b != nil {
		bounded := stamp(l.first, l.synced.number, l.synced.size, b.Key, b.Note)
		stamps = slices.Concat(stamps, bounded, zeros[len(stamps)+len(bounded):], bounded)
	}
	return l.mark.set(stamps)
}

// readMark returns what can be read of a log's mark. A stamp that is missing or damaged gives zeros.
func readMark(files vfs.FS, dir string) (synced, bounded extent, b Bounds) {
	content, _ := readFile(files, filepath.Join(dir, markFile))
	read := func(at int, numbers ...*uint64) bool {
		rest := content[min(at, len(content)):]
		return parseStamp(rest[:min(stampSize(len(numbers)), len(rest))], markFile, numbers...) == nil
	}
	read(0, &synced.first, &synced.last, &synced.size)
	for _, at := range []int{stampSize(3), pageSize} {
		if read(at, &bounded.first, &bounded.last, &bounded.size, &b.Key, &b.Note) {
			break
		}
	}
	return synced, bounded, b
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
