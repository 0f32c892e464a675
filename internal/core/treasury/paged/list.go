package paged

import "slices"

// A List is a slice whose changes a trial undoes one by one, where a [Box] would copy all of it. Its items are
// copied as plain values, so whatever they refer to is shared.
type List[T any] struct {
	store *Store
	items []T
}

// NewList returns an empty list.
func NewList[T any](s *Store) *List[T] { return &List[T]{store: s} }

func (*List[T]) undoesItself() {}

// Peek returns the items for reading only, until the next change.
func (l *List[T]) Peek() []T { return l.items }

// Get returns an item to change, until the list next grows or shrinks.
func (l *List[T]) Get(i int) *T {
	if l.store.trying {
		l.keep(i)
	}
	return &l.items[i]
}

func (l *List[T]) keep(i int) {
	other := l.items[i]
	l.store.Note(func() { l.items[i], other = other, l.items[i] })
}

// Append adds an item at the end.
func (l *List[T]) Append(item T) {
	if l.items = append(l.items, item); l.store.trying {
		l.noteToggle(len(l.items)-1, item, true)
	}
}

// Insert adds an item at a place.
func (l *List[T]) Insert(i int, item T) {
	if l.items = slices.Insert(l.items, i, item); l.store.trying {
		l.noteToggle(i, item, true)
	}
}

// Delete removes the item at a place.
func (l *List[T]) Delete(i int) {
	if l.store.trying {
		l.noteToggle(i, l.items[i], false)
	}
	l.items = slices.Delete(l.items, i, i+1)
}

func (l *List[T]) noteToggle(i int, item T, present bool) {
	l.store.Note(func() {
		if present {
			item = l.items[i]
			l.items = slices.Delete(l.items, i, i+1)
		} else {
			l.items = slices.Insert(l.items, i, item)
		}
		present = !present
	})
}

// Replace gives the list other items, which in a trial must share no memory with the present ones.
func (l *List[T]) Replace(items []T) {
	if l.store.trying {
		keep(l.store, &l.items)
	}
	l.items = items
}
