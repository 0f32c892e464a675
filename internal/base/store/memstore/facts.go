package memstore

import (
	"bytes"

	"quorate/internal/base/store"
)

// facts are durable as soon as they are put, so a crash leaves them alone.
type facts struct {
	part
	known store.Changes // never changed in place, so clones share it
}

func (f *facts) Get(fact store.Fact) []byte {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return bytes.Clone(f.known[fact])
}

func (f *facts) Put(changes store.Changes) error {
	return f.do("put", func() { f.known = f.known.With(changes) })
}
