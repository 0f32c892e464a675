package paged

import (
	"iter"
	"maps"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

// A Box holds a part of the state. A trial copies the part when it first gets it, with all its slices and
// maps, so no change needs to say how it is undone. A part that the trial doesn't reach costs nothing.
//
// A part may point to other boxes, which are copied only when they are reached in their turn. Any other
// pointer, interface or function must be in a field with the tag `state:"shared"`, or [NewBox] panics. That
// tag says that what the field refers to needs no undoing here: it is only replaced or appended to, or is a cache,
// or is in another box. It also spares a large slice or map the copying.
type Box[T any] struct {
	store *Store
	trial uint64 // the last that copied it
	part  T

	scratch *T // what that trial swaps the part with, until it is redone or spoilt
}

// NewBox returns a box with a zero part.
func NewBox[T any](s *Store) *Box[T] {
	kindOf[T]()
	return &Box[T]{store: s}
}

// Get returns the part, to read or to change. Its address never changes, but each trial must get it anew.
func (b *Box[T]) Get() *T {
	if b.store.trying && b.trial != b.store.number {
		b.keep()
	}
	return &b.part
}

// Peek returns the part for reading only, and never copies it.
func (b *Box[T]) Peek() *T { return &b.part }

func (b *Box[T]) keep() {
	b.trial = b.store.number
	kind := kindOf[T]()
	b.scratch = kind.copies.Get().(*T)
	*b.scratch = b.part
	b.store.Note(func() { b.part, *b.scratch = *b.scratch, b.part })
	b.store.copied = append(b.store.copied, b)
	kind.run(unsafe.Pointer(&b.part)) //nolint:gosec // see [unsharer]
}

func (b *Box[T]) dropCopy() {
	kindOf[T]().copies.Put(b.scratch)
	b.scratch = nil
}

// A kind is what all boxes of one type share. They reuse copies, which would else be half of a signer's garbage.
type kind struct {
	unsharer
	copies sync.Pool
}

var kinds sync.Map // by reflect.Type

func kindOf[T any]() *kind {
	t := reflect.TypeFor[T]()
	k, known := kinds.Load(t)
	if !known {
		k, _ = kinds.LoadOrStore(t, &kind{references(t, 0, t.String()), sync.Pool{New: func() any { return new(T) }}})
	}
	return k.(*kind)
}

// Writable returns a shared slice, or in a trial a copy of it, for the rare change to its elements.
func Writable[T any](s *Store, shared []T) []T {
	if s.trying {
		return slices.Clone(shared)
	}
	return shared
}

// Recycle returns an empty slice with the memory of a shared one, which that gives up. It returns nil in a trial, which
// may bring the old one back, or if that has room for more than so many items.
func Recycle[T any](s *Store, shared []T, most int) []T {
	if s.trying || cap(shared) > most {
		return nil
	}
	return shared[:0]
}

// A Table holds parts of the state by number, each in its own [Box]. A trial pays only for those that it reaches.
type Table[T any] struct {
	store *Store
	boxes map[uint64]*Box[T]

	cache struct { // what was last found
		box    *Box[T]
		number uint64
	}
}

// NewTable returns an empty table.
func NewTable[T any](s *Store) *Table[T] { return &Table[T]{store: s, boxes: map[uint64]*Box[T]{}} }

// Get is [Box.Get]. It adds a zero part if there is none.
func (t *Table[T]) Get(n uint64) *T {
	b := t.find(n)
	if b == nil {
		t.change(n)
		b = NewBox[T](t.store)
		b.trial, t.boxes[n] = t.store.number, b // undoing drops the whole box
	}
	return b.Get()
}

// Peek is [Box.Peek], or nil if there is no such part.
func (t *Table[T]) Peek(n uint64) *T {
	if b := t.find(n); b != nil {
		return b.Peek()
	}
	return nil
}

// Delete removes a part.
func (t *Table[T]) Delete(n uint64) {
	t.change(n)
	delete(t.boxes, n)
}

func (t *Table[T]) find(n uint64) *Box[T] {
	if t.cache.box == nil || t.cache.number != n {
		t.cache.box, t.cache.number = t.boxes[n], n
	}
	return t.cache.box
}

// change comes before a part is added or removed.
func (t *Table[T]) change(n uint64) {
	keepEntry(t.store, t.boxes, n)
	if t.cache.box = nil; t.store.trying {
		t.store.Note(func() { t.cache.box = nil })
	}
}

// Numbers yields those of the parts, in ascending order. The table may change meanwhile.
func (t *Table[T]) Numbers() iter.Seq[uint64] {
	return slices.Values(slices.Sorted(maps.Keys(t.boxes)))
}

// undoesItself marks the types that a part may point to.
type undoesItself interface{ undoesItself() }

func (*Box[T]) undoesItself()   {}
func (*Table[T]) undoesItself() {}
func (*Store) undoesItself()    {}
