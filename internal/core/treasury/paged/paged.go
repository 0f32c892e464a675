// Package paged is how the treasury's parts keep large structures on disk and little in memory.
//
// A [Store] holds back all writes until [Store.Flush], so the disk only ever shows the state after
// a whole epoch. A [Queue] is a first-in, first-out list in pages on a Store. State in a [Box]
// or a [Table] can be changed on trial: see [Store.Try].
//
// The treasury can't continue an epoch after a failed read. Rather than return an error through
// every step of the plan, a read panics with a private type, and each exported entry point turns
// that back into an error with [Catch].
package paged

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// Key names a page. Keys sort by their fields in order, so pages that are written one after
// another lie together on disk.
type Key struct {
	Space byte
	Part  uint16
	Page  uint64
}

const keySize = 1 + 2 + 8

// Plus returns the key of the page that comes n later.
func (k Key) Plus(n uint64) Key { return Key{k.Space, k.Part, k.Page + n} }

func (k Key) bytes() []byte { return k.append(make([]byte, 0, keySize)) }

func (k Key) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(append(dst, k.Space), k.Part), k.Page)
}

func (k Key) compare(o Key) int {
	if a, b := uint32(k.Space)<<16|uint32(k.Part), uint32(o.Space)<<16|uint32(o.Part); a != b {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(k.Page, o.Page)
}

// Store is a key-value store, seen together with the writes that have not been flushed to it.
type Store struct {
	kv      store.KV
	pending map[Key][]byte // nil deletes the page
	dropped [][2]Key
	size    int
	scratch []byte
	trial
}

// New returns a Store over kv.
func New(kv store.KV) *Store { return &Store{kv: kv, pending: map[Key][]byte{}} }

// Find returns a page, or nil if there is none. The caller must not change it.
func (s *Store) Find(k Key) []byte {
	if page, ok := s.pending[k]; ok {
		return page
	}
	page, err := s.kv.Get(k.bytes())
	if err != nil {
		panic(fault{err})
	}
	return page
}

// Get is like Find for a page that must exist.
func (s *Store) Get(k Key) []byte {
	page := s.Find(k)
	if page == nil {
		Corrupt("page %v is missing", k)
	}
	return page
}

// GetRange returns n consecutive pages that must exist, from the given one on. Finding a page
// costs the store far more than reading the next, so this is much cheaper than n calls of Get.
func (s *Store) GetRange(from Key, n uint64) [][]byte {
	pages, missing := make([][]byte, n), 0
	for i := range pages {
		if pages[i] = s.pending[from.Plus(uint64(i))]; pages[i] == nil {
			missing++
		}
	}
	if missing > 1 {
		err := s.kv.Scan(from.bytes(), from.Plus(n).bytes(), func(key, value []byte) bool {
			if len(key) != keySize {
				return true
			}
			if page := &pages[binary.BigEndian.Uint64(key[3:])-from.Page]; *page == nil {
				*page, missing = append([]byte{}, value...), missing-1
			}
			return missing > 0
		})
		if err != nil {
			panic(fault{err})
		}
	}
	for i := range pages {
		if pages[i] == nil {
			pages[i] = s.Get(from.Plus(uint64(i)))
		}
	}
	return pages
}

// Read decodes a page that must exist. The decoder must consume all of it.
func (s *Store) Read(k Key, decode func(*codec.Reader)) { Decode(k, s.Get(k), decode) }

// ReadIfAny is like [Store.Read], but does nothing if the page doesn't exist.
func (s *Store) ReadIfAny(k Key, decode func(*codec.Reader)) {
	if page := s.Find(k); page != nil {
		Decode(k, page, decode)
	}
}

// Decode is like [Store.Read] for a page that is at hand.
func Decode(k Key, page []byte, decode func(*codec.Reader)) {
	r := codec.NewReader(page)
	decode(r)
	if err := r.Close(); err != nil {
		Corrupt("page %v: %v", k, err)
	}
}

// Set writes a page, or removes it if that is nil. The page must never change afterwards.
func (s *Store) Set(k Key, page []byte) {
	keepEntry(s, s.pending, k)
	s.pending[k] = page
	s.size += len(page)
}

// Write sets a page to what encode appends.
func (s *Store) Write(k Key, encode func(dst []byte) []byte) {
	s.scratch = encode(s.scratch[:0])
	s.Set(k, append(make([]byte, 0, len(s.scratch)), s.scratch...))
}

// Delete removes a page.
func (s *Store) Delete(k Key) { s.Set(k, nil) }

// Drop removes the pages in [from, to). They must never be read or written again.
func (s *Store) Drop(from, to Key) {
	s.Abandon()
	maps.DeleteFunc(s.pending, func(k Key, _ []byte) bool { return k.compare(from) >= 0 && k.compare(to) < 0 })
	s.dropped = append(s.dropped, [2]Key{from, to})
}

// Size returns how many bytes were set since the last flush.
func (s *Store) Size() int { return s.size }

// A keeper is a [store.KV] that can take changes without copying them.
type keeper interface{ Keep([]store.Op) error }

// Spill gives the pending writes to a keeper, which hashes them, so that a flush has less to do. Any other store
// gets nothing, since its disk must never show a part of the state.
func (s *Store) Spill() {
	if _, ok := s.kv.(keeper); ok {
		if err := s.Flush(new(store.Batch)); err != nil {
			panic(fault{err})
		}
	}
}

// keptPending is the most writes whose map is used again. Going through a map costs as much as it has ever held.
const keptPending = 512

// Flush writes b and the pending writes, all or none.
func (s *Store) Flush(b *store.Batch) error {
	s.Spoil()
	ops := make([]store.Op, 0, len(s.dropped)+len(s.pending))
	for _, span := range s.dropped {
		ops = append(ops, store.Op{Kind: store.DeleteRange, Key: span[0].bytes(), Value: span[1].bytes()})
	}
	keys := make([]byte, 0, keySize*len(s.pending))
	for _, k := range slices.SortedFunc(maps.Keys(s.pending), Key.compare) {
		keys = k.append(keys[len(keys):])
		op := store.Op{Kind: store.Set, Key: keys, Value: s.pending[k]}
		if op.Value == nil {
			op.Kind = store.Delete
		}
		ops = append(ops, op)
	}
	if len(s.pending) > keptPending {
		s.pending = map[Key][]byte{}
	}
	clear(s.pending)
	s.dropped, s.size = nil, 0
	if kv, ok := s.kv.(keeper); ok { // it writes nothing to the disk until it is told to
		return cmp.Or(s.kv.Write(b), kv.Keep(ops))
	}
	for _, op := range ops {
		b.Add(op)
	}
	return s.kv.Write(b)
}

type fault struct{ err error }

// Corrupt reports stored data that can't be right. It does not return.
func Corrupt(format string, args ...any) {
	panic(fault{fmt.Errorf("%w: treasury: %s", store.ErrCorrupt, fmt.Sprintf(format, args...))})
}

// Catch, when deferred, stores the error of a failed read in err. Other panics go on.
func Catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case fault:
		*err = p.err
	default:
		panic(p)
	}
}
