package checkpoint

import (
	"quorate/internal/base/store"
)

// ManifestReader reads the encoding of one frozen state's manifest in parts.
type ManifestReader struct {
	branches *lazyManifest
	outline  []byte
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

// ReadOutline returns size bytes of the manifest's outline from an offset on, or as many as there are.
func (m *ManifestReader) ReadOutline(state store.Reader, offset uint64, size int) ([]byte, error) {
	err := m.open(state)
	return part(m.outline, offset, size), err
}

// ReadBranches is like ReadOutline for the entries of some branches, one after another. The offset lies within the first.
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
