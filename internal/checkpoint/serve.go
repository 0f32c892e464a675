package checkpoint

import (
	"sort"

	"quorate/internal/store"
)

// markEvery is the bytes of a manifest from one mark to the next.
const markEvery = 64 << 10

// ManifestReader reads the encoding of one frozen state's manifest in parts. It marks the places that it has passed,
// so that a part costs about its own size.
type ManifestReader struct{ marks []mark }

type mark struct {
	offset uint64
	id     string // of the entry that starts there
}

// Read returns size bytes from an offset on, or as many as there are.
func (m *ManifestReader) Read(state store.Reader, offset uint64, size int) (data []byte, err error) {
	var at mark
	if i := sort.Search(len(m.marks), func(i int) bool { return m.marks[i].offset > offset }); i > 0 {
		at = m.marks[i-1]
	}
	err = state.Scan([]byte(prefixManifest+at.id), endOf(prefixManifest), func(key, entry []byte) bool {
		if at.offset >= uint64(len(m.marks))*markEvery {
			m.marks = append(m.marks, mark{at.offset, string(key[len(prefixManifest):])})
		}
		skip := min(offset-min(offset, at.offset), uint64(len(entry)))
		data, at.offset = append(data, entry[skip:]...), at.offset+uint64(len(entry))
		return len(data) < size
	})
	return data[:min(len(data), size)], err
}

// ReadManifest returns the whole encoding.
func ReadManifest(disk store.Reader) ([]byte, error) { return new(ManifestReader).Read(disk, 0, 1<<40) }
