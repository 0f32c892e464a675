package paged

import "slices"

// A trial is a change that is taken back. Whatever changes memory during one first says how to undo
// that, with [Keep] and its like, which do nothing at other times.
type trial struct {
	trying bool
	undo   []func()
}

type abandoned struct{}

// Try runs change, and then undoes it. It reports false if that called [Store.Abandon].
func (s *Store) Try(change func()) (whole bool) {
	s.trying = true
	defer func() {
		for _, undo := range slices.Backward(s.undo) {
			undo()
		}
		clear(s.undo)
		s.trial = trial{undo: s.undo[:0]}
		if p := recover(); p != nil && p != (abandoned{}) {
			panic(p)
		}
	}()
	Keep(s, &s.size)
	change()
	return true
}

// Trying reports whether a trial is under way.
func (s *Store) Trying() bool { return s.trying }

// Abandon ends the trial, if there is one, and then doesn't return. It comes before a change that is
// too rare to be worth undoing.
func (s *Store) Abandon() {
	if s.trying {
		panic(abandoned{})
	}
}

// OnUndo has the trial under way end with a call of undo.
func (s *Store) OnUndo(undo func()) { s.undo = append(s.undo, undo) }

// Keep has a trial restore *p. That covers appending to a slice in it, but no change to the elements.
func Keep[T any](s *Store, p *T) {
	if s.trying {
		old := *p
		s.OnUndo(func() { *p = old })
	}
}

// KeepElements has a trial work on a copy of a slice.
func KeepElements[T any](s *Store, p *[]T) {
	if s.trying {
		Keep(s, p)
		*p = slices.Clone(*p)
	}
}

// KeepEntry has a trial restore one key of a map.
func KeepEntry[K comparable, V any](s *Store, m map[K]V, key K) {
	if !s.trying {
		return
	}
	old, had := m[key]
	s.OnUndo(func() {
		if had {
			m[key] = old
		} else {
			delete(m, key)
		}
	})
}
