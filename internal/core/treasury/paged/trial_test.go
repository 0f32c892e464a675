package paged

import (
	"maps"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func TestATrialIsRedoneOnlyIfNothingCameBetween(t *testing.T) {
	type state struct{ outer, inner int }
	for _, c := range []struct {
		name           string
		during, after  func(*Store)
		whole, redoing bool
	}{
		{name: "nothing", whole: true, redoing: true},
		{name: "a read", after: func(s *Store) { s.Find(Key{}) }, whole: true, redoing: true},
		{name: "a change", after: func(s *Store) { Keep(s, new(int)) }, whole: true},
		{name: "a write", after: func(s *Store) { s.Delete(Key{}) }, whole: true},
		{name: "a flush", after: func(s *Store) { _ = s.Flush(new(store.Batch)) }, whole: true},
		{name: "a shrink", after: (*Store).Shrink, whole: true},
		{name: "work left out", during: (*Store).Spoil, whole: true},
		{name: "abandoned", during: (*Store).Abandon},
	} {
		s, got, entries := New(memstore.New().State), state{1, 2}, map[int]int{1: 1}
		whole := s.Try(func() {
			for range 2 {
				Keep(s, &got.inner)
				got.inner *= 10
				Keep(s, &got)
				got.outer++
			}
			KeepEntry(s, entries, 1)
			delete(entries, 1)
			KeepEntry(s, entries, 2)
			if entries[2] = 2; c.during != nil {
				c.during(s)
			}
		})
		if c.after != nil {
			c.after(s)
		}
		want, wantEntries := state{1, 2}, map[int]int{1: 1}
		if c.redoing {
			want, wantEntries = state{3, 200}, map[int]int{2: 2}
		}
		if redone := s.Redo(); whole != c.whole || redone != c.redoing || s.Redo() || got != want || !maps.Equal(entries, wantEntries) {
			t.Errorf("%s: whole %v, redone %v, and then %v and %v", c.name, whole, redone, got, entries)
		}
	}
}
