package paged

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"quorate/internal/base/codec"
	"quorate/internal/base/prefetch"
)

const (
	// PageItems is how many items a full page of a queue holds. A flush rewrites the last page of
	// each queue that has grown, so pages are small.
	PageItems = 64
	// maxReadAhead is how many pages a busy queue reads at once.
	maxReadAhead = 16
)

// Format encodes and decodes items. A page is its number of items, in one byte, and then those.
type Format[T any] struct {
	// Append appends an item after the previous one of its page, which is nil for the first.
	Append func(dst []byte, item T, previous *T) []byte
	// Read replaces an item with the next, and returns how many bytes that took, or 0 if they are malformed.
	Read func(data []byte, item *T, first bool) int
}

// Queue is a first-in, first-out list of any length, with only its first few pages and its last
// in memory, each loaded on first use.
//
// Items are numbered as they are pushed, and page p holds those from p*PageItems on. A page keeps
// its popped items until all are gone. So popping rewrites nothing, and what is on disk depends
// only on the pushes and pops, not on when they were flushed.
//
// Pages stay encoded. With hundreds of queues in use, decoded ones would not fit the processor's cache.
type Queue[T any] struct {
	store      *Store
	format     *Format[T] `state:"shared"`
	head, tail uint64     // the numbers of the first item and of the next one to be pushed

	back  []byte `state:"shared"` // the page that tail falls in, with its number of items out of date
	last  T      // of that page
	dirty bool   // back has changed

	front []byte `state:"shared"` // the page that head falls in, if that is full
	next  uint64 // the items of that page before this number have been read...
	at    int    // ...and end here
	first T      // the last that was read

	key    Key
	inline bool     // see inline.go
	apart  bool     // it is inline, and its end was last saved in a page of its own
	ahead  [][]byte `state:"shared"` // the full pages after front; the copies for reads and trials share the array, so it is never written
	reads  uint64   // how many pages the last read took; it doubles, so a quiet queue stays small
}

// NewQueue returns an empty queue whose pages start at the given key.
func NewQueue[T any](s *Store, key Key, f *Format[T]) Queue[T] {
	return Queue[T]{store: s, format: f, key: key}
}

// WarmHead fetches into the processor's cache what a push or [Queue.Len] reads of the queue itself.
func (q *Queue[T]) WarmHead() { prefetch.Between(&q.format, &q.front) }

// WarmPush follows that, and fetches where the next item goes.
func (q *Queue[T]) WarmPush() { prefetch.End(q.back) }

// WarmSave follows it too, and fetches what a save reads.
func (q *Queue[T]) WarmSave() { prefetch.Slice(q.back) }

// Len returns the number of items.
func (q *Queue[T]) Len() uint64 { return q.tail - q.head }

// Newest returns the item that was pushed last, if that is in memory.
func (q *Queue[T]) Newest() (_ T, known bool) { return q.last, len(q.back) > 0 }

// Used reports whether an item was ever pushed.
func (q *Queue[T]) Used() bool { return q.tail > 0 }

// Push adds an item at the end.
func (q *Queue[T]) Push(item T) {
	if q.tail%PageItems == 0 {
		q.back = q.format.Append(append(q.back, 0), item, nil)
	} else {
		q.loadBack()
		q.back = q.format.Append(q.back, item, &q.last)
	}
	q.last, q.dirty = item, true
	if q.tail++; q.tail%PageItems != 0 {
		return
	}
	full := q.back
	full[0] = PageItems
	q.store.Set(q.keyOf(q.tail-1), full)
	if q.head >= q.tail-PageItems {
		q.front = full
	}
	q.back, q.dirty = make([]byte, 0, len(full)*9/8), false
}

// Peek returns the first item. The queue must not be empty.
func (q *Queue[T]) Peek() T {
	if q.next <= q.head {
		q.readFirst()
	}
	return q.first
}

func (q *Queue[T]) readFirst() {
	if q.head/PageItems == q.tail/PageItems {
		q.loadBack()
	} else if q.front == nil {
		q.loadFront()
	}
	page := q.front
	if page == nil {
		page = q.back
	}
	if start := q.head - q.head%PageItems; q.next <= start {
		q.next, q.at = start, 1
	}
	for ; q.next <= q.head; q.next++ {
		q.at = q.read(page, q.at, q.next, &q.first)
	}
	if q.next%PageItems == 0 && q.at != len(page) {
		Corrupt("page %v has bytes left over", q.keyOf(q.head))
	}
}

// Pop removes the first item and returns it. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	item := q.Peek()
	if q.head%PageItems == PageItems-1 {
		q.store.Delete(q.keyOf(q.head))
		q.front = nil
	}
	if q.head++; q.inline {
		q.renumber()
	}
	return item
}

// All yields the items in order, and leaves them in the queue.
func (q *Queue[T]) All() iter.Seq[T] { return q.From(0) }

// From is [Queue.All] without so many of the first items, whose pages it doesn't read.
func (q *Queue[T]) From(skip uint64) iter.Seq[T] {
	return func(yield func(T) bool) {
		for rest := q.without(skip); rest.Len() > 0 && yield(rest.Peek()); rest.head++ {
			if rest.head%PageItems == PageItems-1 {
				rest.front = nil
			}
		}
	}
}

// Search returns how many items come before the first that is such. All after that one must be such too.
func (q *Queue[T]) Search(such func(T) bool) uint64 {
	return uint64(sort.Search(int(q.Len()), func(i int) bool {
		rest := q.without(uint64(i))
		return such(rest.Peek())
	}))
}

// without returns a copy for reading, which lacks so many of the first items.
func (q *Queue[T]) without(skip uint64) Queue[T] {
	rest := *q
	rest.head, rest.ahead, rest.reads = q.head+min(skip, q.Len()), nil, 0
	if rest.head/PageItems != q.head/PageItems {
		rest.front = nil
	}
	return rest
}

// Save writes the last page if it has changed, and appends what [Queue.Load] needs to dst.
func (q *Queue[T]) Save(dst []byte) []byte {
	if q.inline {
		return q.saveInline(dst)
	}
	if q.dirty {
		q.writeEnd()
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, q.head), q.Len())
}

func (q *Queue[T]) writeEnd() {
	page := slices.Clone(q.back)
	page[0], q.dirty = byte(q.tail%PageItems), false
	q.store.Set(q.endKey(), page)
}

// Load resumes a new queue from what Save appended. It reads no page.
func (q *Queue[T]) Load(r *codec.Reader) {
	q.head = r.Uvarint()
	q.tail = q.head + r.Uvarint()
	q.loadEnd(r)
}

func (q *Queue[T]) loadFront() {
	if len(q.ahead) == 0 {
		q.reads = min(max(2*q.reads, 1), maxReadAhead)
		key, run := q.place(q.head / PageItems)
		q.ahead = q.store.GetRange(key, min(q.reads, run, q.tail/PageItems-q.head/PageItems))
	}
	q.checkCount(q.ahead[0], q.head, PageItems)
	if q.front, q.ahead = q.ahead[0], q.ahead[1:]; len(q.ahead) == 0 {
		q.ahead = nil // frees the pages that it has passed
	}
}

// loadBack needs the last page to have an item.
func (q *Queue[T]) loadBack() {
	if len(q.back) == 0 {
		q.setBack(slices.Clone(q.store.Get(q.endKey())))
	}
}

func (q *Queue[T]) setBack(page []byte) {
	at := 1
	q.checkCount(page, q.tail, q.tail%PageItems)
	for n := q.tail - q.tail%PageItems; n < q.tail; n++ {
		at = q.read(page, at, n, &q.last)
	}
	if at != len(page) {
		Corrupt("page %v has bytes left over", q.keyOf(q.tail))
	}
	q.back = page
}

func (q *Queue[T]) checkCount(page []byte, item, want uint64) {
	if len(page) == 0 || uint64(page[0]) != want {
		Corrupt("page %v doesn't have %d items", q.keyOf(item), want)
	}
}

// read decodes item n, which begins at an offset of its page, and returns where it ends.
func (q *Queue[T]) read(page []byte, at int, n uint64, item *T) int {
	size := q.format.Read(page[at:], item, n%PageItems == 0)
	if size == 0 {
		Corrupt("page %v: item %d is malformed", q.keyOf(n), n)
	}
	return at + size
}

func (q *Queue[T]) keyOf(item uint64) Key {
	key, _ := q.place(item / PageItems)
	return key
}
