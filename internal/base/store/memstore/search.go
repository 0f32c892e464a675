package memstore

import (
	"bytes"
	"slices"
)

// LogsContain reports whether a record of either log has text in it. Unlike a read, it copies nothing,
// and runs no hook.
func (d *Disk) LogsContain(text []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range []*log{d.blocks, d.history} {
		for _, r := range slices.Backward(l.records) { // what is looked for is mostly recent
			if bytes.Contains(r.data, text) {
				return true
			}
		}
	}
	return false
}
