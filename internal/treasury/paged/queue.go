package paged

import (
	"encoding/binary"

	"quorate/internal/codec"
)

const (
	// PageItems is how many items a full page of a queue holds. A flush rewrites the last page of
	// each queue that has grown, so pages are small.
	PageItems = 64
	// maxReadAhead is how many pages a busy queue reads at once.
	maxReadAhead = 16
)

// Format encodes and decodes the items of one page.
type Format[T any] struct {
	Append func(dst []byte, items []T) []byte
	Read   func(r *codec.Reader, limit int) []T
}

// Queue is a first-in, first-out list of any length, with only its first few pages and its last
// in memory, each loaded on first use.
//
// Items are numbered as they are pushed, and page p holds those from p*PageItems on. A page keeps
// its popped items until all are gone. So popping rewrites nothing, and what is on disk depends
// only on the pushes and pops, not on when they were flushed.
type Queue[T any] struct {
	store       *Store
	format      *Format[T]
	key         Key
	head, tail  uint64   // the numbers of the first item and of the next one to be pushed
	front, back []T      // a full page that holds head, and the page that tail falls in
	dirty       bool     // back has changed
	ahead       [][]byte // the full pages after front, still encoded
	reads       uint64   // how many pages the last read took; it doubles, so a quiet queue stays small
}

// NewQueue returns an empty queue whose pages start at the given key.
func NewQueue[T any](s *Store, key Key, f *Format[T]) Queue[T] {
	return Queue[T]{store: s, format: f, key: key}
}

// Len returns the number of items.
func (q *Queue[T]) Len() uint64 { return q.tail - q.head }

// Used reports whether an item was ever pushed.
func (q *Queue[T]) Used() bool { return q.tail > 0 }

// Push adds an item at the end.
func (q *Queue[T]) Push(item T) {
	Keep(q.store, q)
	q.back, q.dirty = append(q.lastPage(), item), true
	if len(q.back) == PageItems {
		KeepElements(q.store, &q.back)
		q.writeBack()
		if q.head/PageItems == q.tail/PageItems {
			q.front, q.back = q.back, nil
		}
		q.back = q.back[:0]
	}
	q.tail++
}

// Peek returns the first item. The queue must not be empty.
func (q *Queue[T]) Peek() T {
	if q.head/PageItems == q.tail/PageItems {
		return q.lastPage()[q.head%PageItems]
	}
	if q.front == nil {
		Keep(q.store, q)
		KeepElements(q.store, &q.ahead)
		if len(q.ahead) == 0 {
			q.reads = min(max(2*q.reads, 1), maxReadAhead)
			q.ahead = q.store.GetRange(q.keyOf(q.head), min(q.reads, q.tail/PageItems-q.head/PageItems))
		}
		q.front = q.decode(q.head, q.ahead[0], PageItems)
		q.ahead[0], q.ahead = nil, q.ahead[1:]
	}
	return q.front[q.head%PageItems]
}

// Pop removes the first item and returns it. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	item := q.Peek()
	Keep(q.store, q)
	if q.head%PageItems == PageItems-1 {
		q.store.Delete(q.keyOf(q.head))
		q.front = nil
	}
	q.head++
	return item
}

// Save writes the last page if it has changed, and appends what [Queue.Load] needs to dst.
func (q *Queue[T]) Save(dst []byte) []byte {
	if q.dirty {
		q.writeBack()
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, q.head), q.Len())
}

// Load resumes a new queue from what Save appended. It reads no page.
func (q *Queue[T]) Load(r *codec.Reader) {
	q.head = r.Uvarint()
	q.tail = q.head + r.Uvarint()
}

func (q *Queue[T]) lastPage() []T {
	if size := int(q.tail % PageItems); len(q.back) != size {
		q.back = q.decode(q.tail, q.store.Get(q.keyOf(q.tail)), size)
	}
	return q.back
}

func (q *Queue[T]) writeBack() {
	q.store.Write(q.keyOf(q.tail), func(dst []byte) []byte { return q.format.Append(dst, q.back) })
	q.dirty = false
}

func (q *Queue[T]) decode(item uint64, data []byte, size int) (page []T) {
	Decode(q.keyOf(item), data, func(r *codec.Reader) {
		if page = q.format.Read(r, size); len(page) != size {
			r.Fail("%d items instead of %d", len(page), size)
		}
	})
	return page
}

func (q *Queue[T]) keyOf(item uint64) Key { return q.key.Plus(item / PageItems) }
