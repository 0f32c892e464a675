package checkpoint

import (
	"sort"

	"quorate/internal/base/store"
)

// markEvery is the bytes of a manifest from one mark to the next.
const markEvery = 64 << 10

// ManifestReader reads the encoding of one frozen state's manifest in parts. It marks the places that it has passed,
// so that a part costs about its own size.
type ManifestReader struct {
	marks    []mark
	branches *lazyManifest
	outline  []byte
}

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

func (m *ManifestReader) open(state store.Reader) error {
	if m.branches != nil {
		return nil
	}
	branches, err := openManifest(state)
	if err == nil {
		m.branches, m.outline = branches, branches.outline()
	}
	return err
}

// ReadOutline is like Read for the manifest's outline.
func (m *ManifestReader) ReadOutline(state store.Reader, offset uint64, size int) ([]byte, error) {
	err := m.open(state)
	return part(m.outline, offset, size), err
}

// ReadBranches is like Read for the entries of some branches, one after another. The offset lies within the first.
// It reads only those that the manifest has: the range of a short prefix can hold all entries.
func (m *ManifestReader) ReadBranches(state store.Reader, prefixes []string, offset uint64, size int) (data []byte, err error) {
	err = m.open(state)
	for i := 0; i < len(prefixes) && err == nil && len(part(data, offset, size)) < size; i++ {
		b := m.branches.branchAt(prefixes[i])
		if b == nil || i == 0 && offset >= b.size {
			break
		}
		var segments []Segment
		segments, err = readEntries(state, prefixManifest, b)
		data = appendEntries(data, segments)
	}
	return part(data, offset, size), err
}

func part(data []byte, offset uint64, size int) []byte {
	data = data[min(offset, uint64(len(data))):]
	return data[:min(len(data), size)]
}
