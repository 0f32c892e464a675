package paged

import "slices"

// A trial is a change that is taken back, and can then be made again for next to nothing. It covers the
// store's pages, and all state that is in a [Box] or a [Table].
//
// Each change is noted as a swap of a place in memory with a copy. Backwards the swaps undo the trial, and
// forwards they redo it.
type trial struct {
	trying   bool
	redoable bool
	number   uint64 // of the present or last trial, from 1
	swaps    []func()
	copied   []interface{ dropCopy() } // boxes
}

type abandoned struct{}

// Try runs change, and then undoes it. It reports false if that called [Store.Abandon].
func (s *Store) Try(change func()) (whole bool) {
	s.Spoil()
	s.trying, s.redoable, s.number = true, true, s.number+1
	defer func() {
		for _, swap := range slices.Backward(s.swaps) {
			swap()
		}
		s.trying, s.redoable = false, s.redoable && whole
		if p := recover(); p != nil && p != (abandoned{}) {
			panic(p)
		}
	}()
	keep(s, &s.size)
	change()
	return true
}

// Redo makes the last trial's change for good, and reports whether it could. The caller must have
// changed no state since, except what a read caches.
func (s *Store) Redo() bool {
	defer s.Spoil()
	if s.redoable {
		for _, swap := range s.swaps {
			swap()
		}
	}
	return s.redoable
}

// Aside runs load outside any trial, so the boxes that it fills stay filled when that is undone. It must write
// nothing, and read nothing that the trial has changed.
func (s *Store) Aside(load func()) {
	defer func(was bool) { s.trying = was }(s.trying)
	s.trying = false
	load()
}

// Trying reports whether a trial is under way.
func (s *Store) Trying() bool { return s.trying }

// Spoil rules out redoing the present or last trial.
func (s *Store) Spoil() {
	if s.redoable = false; !s.trying {
		for _, box := range s.copied {
			box.dropCopy()
		}
		s.swaps, s.copied = nil, nil
	}
}

// Abandon ends the trial, if there is one, and then doesn't return. It comes before a change that is
// too large to undo.
func (s *Store) Abandon() {
	if s.Spoil(); s.trying {
		panic(abandoned{})
	}
}

// Note adds a swap to the trial that is under way: one call undoes a change, and the next redoes it.
// It is for a container that is too large for a [Box].
func (s *Store) Note(swap func()) { s.swaps = append(s.swaps, swap) }

func keep[T any](s *Store, p *T) {
	other := *p
	s.Note(func() { *p, other = other, *p })
}

// keepEntry comes before a change to one key of a map.
func keepEntry[K comparable, V any](s *Store, m map[K]V, key K) {
	if !s.trying {
		s.Spoil()
		return
	}
	other, present := m[key]
	s.Note(func() {
		value, had := m[key]
		if present {
			m[key] = other
		} else {
			delete(m, key)
		}
		other, present = value, had
	})
}
