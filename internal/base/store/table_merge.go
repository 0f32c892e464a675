package store

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// cursor stands at a version of a table. Until it is moved it has only the first key, and no open file.
type cursor struct {
	version
	age     int
	started bool
	next    func() (version, bool)
}

// before puts a key's latest version first. A compaction gives the number 0 to those with nothing older beneath them.
func (c *cursor) before(d *cursor) int {
	if order := bytes.Compare(c.key, d.key); order != 0 || c.started == d.started {
		return cmp.Or(order, cmp.Compare(d.number, c.number), c.age-d.age)
	} else if c.started {
		return 1
	}
	return -1
}

// mergeTables visits the entries that some surveyed tables add up to. They come in the order of their making.
func mergeTables(o Options, tables []*table, each func(key, entry []byte) error) (err error) {
	var hidden deletionSweep
	var cursors []*cursor // sorted
	place := func(c *cursor) {
		at, _ := slices.BinarySearchFunc(cursors, c, (*cursor).before)
		cursors = slices.Insert(cursors, at, c)
	}
	for i, t := range tables {
		if hidden.ahead = append(hidden.ahead, t.deletions...); t.first == nil {
			continue
		}
		next, stop := iter.Pull(func(yield func(version) bool) {
			failed := useTable(o, t.path, func(r *sstable.Reader, f *probedFile) error { return readAround(r, f, t.lose, yield) })
			err = cmp.Or(err, failed)
		})
		defer stop()
		place(&cursor{version: version{key: t.first}, age: len(tables) - i, next: next})
	}
	slices.SortFunc(hidden.ahead, func(a, b rangeDeletion) int { return bytes.Compare(a.from, b.from) })
	var last []byte
	for len(cursors) > 0 && err == nil {
		c := cursors[0]
		if c.started && (last == nil || !bytes.Equal(c.key, last)) {
			if last = append([]byte{}, c.key...); !c.deletes && !hidden.hides(c.version) {
				err = each(c.key, c.entry)
			}
		}
		cursors = slices.Delete(cursors, 0, 1)
		if c.version, c.started = c.next(); c.started {
			place(c)
		}
	}
	return err
}

// deletionSweep applies deletions of ranges to rising keys.
type deletionSweep struct{ ahead, reached []rangeDeletion }

func (s *deletionSweep) hides(v version) bool {
	for ; len(s.ahead) > 0 && bytes.Compare(s.ahead[0].from, v.key) <= 0; s.ahead = s.ahead[1:] {
		s.reached = append(s.reached, s.ahead[0])
	}
	s.reached = slices.DeleteFunc(s.reached, func(d rangeDeletion) bool { return bytes.Compare(d.to, v.key) <= 0 })
	return slices.ContainsFunc(s.reached, func(d rangeDeletion) bool { return d.number > v.number })
}
