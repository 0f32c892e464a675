package paged

import "slices"

// A trial is a change that is taken back, and can then be made again for next to nothing. Whatever changes
// memory during one first notes that, with [Keep] and its like.
//
// Each note is a swap of a place in memory with a copy. Backwards the swaps undo the trial, and forwards
// they redo it, provided that nothing else has changed those places. So outside a trial a note rules that out.
type trial struct {
	trying   bool
	redoable bool
	undo     []note
	copies   []swapper // one for each type, which keeps its memory for the next trial
}

type note struct {
	swapper
	index int
}

type swapper interface {
	swap(index int)
	reset()
}

type abandoned struct{}

// Try runs change, and then undoes it. It reports false if that called [Store.Abandon].
func (s *Store) Try(change func()) (whole bool) {
	s.forget()
	s.trying, s.redoable = true, true
	defer func() {
		for _, n := range slices.Backward(s.undo) {
			n.swap(n.index)
		}
		s.trying, s.redoable = false, s.redoable && whole
		if p := recover(); p != nil && p != (abandoned{}) {
			panic(p)
		}
	}()
	Keep(s, &s.size)
	change()
	return true
}

// Redo makes the last trial's change for good, and reports whether it could.
func (s *Store) Redo() bool {
	if !s.redoable {
		return false
	}
	for _, n := range s.undo {
		n.swap(n.index)
	}
	s.forget()
	return true
}

func (t *trial) forget() {
	for _, c := range t.copies {
		c.reset()
	}
	t.undo, t.redoable = t.undo[:0], false
}

// Shrink frees the memory that trials use.
func (s *Store) Shrink() { s.trial = trial{} }

// Trying reports whether a trial is under way.
func (s *Store) Trying() bool { return s.trying }

// Spoil rules out redoing the present or last trial. It goes with work that a trial leaves out, and with
// any change between trials that makes no note.
func (s *Store) Spoil() { s.redoable = false }

// Abandon ends the trial, if there is one, and then doesn't return. It comes before a change that is
// too rare to be worth undoing.
func (s *Store) Abandon() {
	if s.Spoil(); s.trying {
		panic(abandoned{})
	}
}

// noting reports whether a change that is about to be made needs a note.
func (t *trial) noting() bool {
	t.redoable = t.redoable && t.trying
	return t.trying
}

// A Swap is a change to memory that calling Swap undoes, and calling it again redoes.
type Swap[T any] interface {
	*T
	Swap()
}

// swaps holds a trial's changes of one type.
type swaps[T any, P Swap[T]] struct{ list []T }

func (s *swaps[T, P]) swap(index int) { P(&s.list[index]).Swap() }

func (s *swaps[T, P]) reset() {
	clear(s.list)
	s.list = s.list[:0]
}

func swapsOf[T any, P Swap[T]](t *trial) *swaps[T, P] {
	for _, c := range t.copies {
		if s, ok := c.(*swaps[T, P]); ok {
			return s
		}
	}
	s := new(swaps[T, P])
	t.copies = append(t.copies, s)
	return s
}

// add returns the place for the next change, which is zero.
func (s *swaps[T, P]) add(t *trial) *T {
	n := len(s.list)
	s.list, t.undo = slices.Grow(s.list, 1)[:n+1], append(t.undo, note{s, n})
	return &s.list[n]
}

// KeepSwap has a trial undo a change that knows how to be undone.
func KeepSwap[T any, P Swap[T]](s *Store, change T) {
	if s.noting() {
		*swapsOf[T, P](&s.trial).add(&s.trial) = change
	}
}

type place[T any] struct {
	p     *T
	other T
}

func (c *place[T]) Swap() { *c.p, c.other = c.other, *c.p }

// Keep has a trial restore *p. That covers appending to a slice in it, but no change to the elements.
func Keep[T any](s *Store, p *T) {
	if s.noting() {
		keep(&s.trial, p)
	}
}

func keep[T any](t *trial, p *T) {
	places := swapsOf[place[T]](t)
	if n := len(places.list); n == 0 || places.list[n-1].p != p { // the earliest copy is the one that counts
		c := places.add(t)
		c.p, c.other = p, *p
	}
}

// KeepElements has a trial work on a copy of a slice.
func KeepElements[T any](s *Store, p *[]T) {
	if s.noting() {
		keep(&s.trial, p)
		*p = slices.Clone(*p)
	}
}

type entry[K comparable, V any] struct {
	m       map[K]V
	key     K
	other   V
	present bool
}

func (e *entry[K, V]) Swap() {
	value, present := e.m[e.key]
	if e.present {
		e.m[e.key] = e.other
	} else {
		delete(e.m, e.key)
	}
	e.other, e.present = value, present
}

// KeepEntry has a trial restore one key of a map.
func KeepEntry[K comparable, V any](s *Store, m map[K]V, key K) {
	if s.noting() {
		value, present := m[key]
		KeepSwap(s, entry[K, V]{m, key, value, present})
	}
}
