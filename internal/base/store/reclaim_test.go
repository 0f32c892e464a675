package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAMoveNeverUndoesAWrite(t *testing.T) {
	t.Parallel()
	key, first, second := []byte("key"), noise(1, 2*MaxInline), noise(2, 2*MaxInline)
	for name, c := range map[string]struct {
		meanwhile func(*Batch)
		want      []byte
		moves     bool
	}{
		"none":        {func(*Batch) {}, first, true},
		"another key": {func(b *Batch) { b.Set([]byte("other"), second) }, first, true},
		"a new value": {func(b *Batch) { b.Set(key, second) }, second, false},
		"a deletion":  {func(b *Batch) { b.Delete(key) }, nil, false},
		"a range":     {func(b *Batch) { b.DeleteRange([]byte("a"), []byte("z")) }, nil, false},
	} {
		f, err := Open("/data", small(t, vfs.NewMem()))
		check(t, err)
		s := f.State.(*diskKV)
		var b Batch
		b.Set(key, first)
		check(t, s.Write(&b))
		var grown uint64
		check(t, s.moveAll(nil, nil, &grown))
		entry, err := s.entry(key)
		check(t, err)
		from, _ := asPointer(entry)

		<-s.WriteBehind(func(b *Batch, _ func()) { c.meanwhile(b) })
		before := s.volumes.end()
		check(t, s.moveAll([]move{{key, from}}, nil, &grown))
		got, err := s.Get(key)
		if moved := s.volumes.end() != before; err != nil || !bytes.Equal(got, c.want) || moved != c.moves {
			t.Errorf("after %s, moved is %v, and the key has %.4x (%v)", name, moved, got, err)
		}
		check(t, f.Close())
	}
}
