// Package mirror keeps the same keys in two stores, for an owner that has no peer to fetch a damaged one from.
//
// [Copy] makes the second store, and [Pair] joins the two. Keys that begin with 0xff are the package's own.
//
// Invariants:
//   - Both stores get the same batches in the same order, and each counts those that it has.
//   - A sync returns only once both have synced. So either store alone has all that anyone has relied on.
//   - Until then, a batch's keys are listed beside it. After a crash, they show what the store that is behind lacks.
package mirror

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

var (
	ownKeys    = []byte{0xff}
	keyCount   = []byte("\xffcount")
	keyPartial = []byte("\xffpartial") // the store was copied from one that had bad values
)

// listKey has the list of a batch's keys, as ranges.
func listKey(batch uint64) []byte { return binary.BigEndian.AppendUint64([]byte("\xfflist"), batch) }

func after(key []byte) []byte { return append(slices.Clone(key), 0) }

// KV reads from the first store, and writes to both. It mends a [store.BadValue] in either from the other.
type KV struct {
	store.KV
	second store.KV
	mended func(key []byte)

	mu       sync.Mutex // held while the stores may differ
	count    uint64
	synced   uint64 // the batches that both have durably
	unlisted uint64 // the batches whose lists are deleted
	batch    store.Batch
	failed   error
}

// Write implements [store.KV].
func (m *KV) Write(b *store.Batch) error {
	var list []byte
	for op := range b.Ops() {
		var end []byte
		if op.Kind == store.DeleteRange {
			end = op.Value
		}
		list = codec.AppendBytes(codec.AppendBytes(list, op.Key), end)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failed != nil {
		return m.failed
	}
	m.count++
	m.batch.Reset()
	m.batch.Append(b)
	m.batch.Set(keyCount, binary.AppendUvarint(nil, m.count))
	m.batch.Set(listKey(m.count), list)
	for ; m.unlisted < m.synced; m.unlisted++ {
		m.batch.Delete(listKey(m.unlisted + 1))
	}
	m.failed = cmp.Or(m.KV.Write(&m.batch), m.second.Write(&m.batch))
	return m.failed
}

// Sync implements [store.KV]. It first mends what the stores have found in their own work.
func (m *KV) Sync() error {
	for _, pair := range [][2]store.KV{{m.KV, m.second}, {m.second, m.KV}} {
		for _, key := range pair[0].TakeBadKeys() {
			m.mend(pair[0], pair[1], key)
		}
	}
	m.mu.Lock()
	count := m.count
	m.mu.Unlock()
	var second errgroup.Group
	second.Go(m.second.Sync)
	if err := cmp.Or(m.KV.Sync(), second.Wait()); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.synced = max(m.synced, count)
	return nil
}

// mend reports whether the other store had the key's value.
func (m *KV) mend(bad, other store.KV, key []byte) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, err := other.Get(key)
	if value == nil || err != nil || m.failed != nil {
		return false
	}
	var b store.Batch
	b.Set(key, value)
	if m.failed = bad.Write(&b); m.failed == nil {
		m.mended(key)
	}
	return m.failed == nil
}

// Get implements [store.KV].
func (m *KV) Get(key []byte) ([]byte, error) {
	value, err := m.KV.Get(key)
	if store.IsBadValue(err) && m.mend(m.KV, m.second, key) {
		return m.KV.Get(key)
	}
	return value, err
}

// Scan implements [store.KV], except that past a value which it has mended, it may see later writes.
func (m *KV) Scan(from, to []byte, each func(key, value []byte) bool) error {
	if to == nil {
		to = ownKeys
	}
	for mended := false; ; mended = true {
		err := m.KV.Scan(from, to, each)
		bad, is := errors.AsType[*store.BadValue](err)
		if !is || mended && slices.Equal(bad.Key, from) || !m.mend(m.KV, m.second, bad.Key) {
			return err
		}
		from = bad.Key
	}
}

// Apart is the error of [Pair] for a store that is too far behind the other. It needs a new [Copy].
type Apart struct{ Behind store.KV }

func (*Apart) Error() string { return "one copy of the data is far behind the other" }

// Pair brings the store that a crash has left behind level with the other, and joins them. It calls mended for each
// bad value that is replaced.
func Pair(first, second store.KV, mended func(key []byte)) (*KV, error) {
	has, firstErr := countOf(first)
	count, err := countOf(second)
	if err := cmp.Or(firstErr, err); err != nil {
		return nil, err
	}
	behind, ahead := first, second
	if has > count {
		behind, ahead, has, count = second, first, count, has
	}
	var b store.Batch
	for ; has < count; has++ {
		if listed, err := copyListed(&b, ahead, has+1); err != nil {
			return nil, err
		} else if !listed {
			return nil, &Apart{behind}
		}
	}
	b.Set(keyCount, binary.AppendUvarint(nil, count))
	if err := cmp.Or(behind.Write(&b), behind.Sync(), ahead.Sync()); err != nil {
		return nil, err
	}
	m := &KV{KV: first, second: second, mended: mended, count: count, unlisted: count}
	b.Reset()
	b.DeleteRange(listKey(0), listKey(count+1))
	return m, m.Write(&b)
}

func countOf(kv store.Reader) (uint64, error) {
	value, err := kv.Get(keyCount)
	count, _ := binary.Uvarint(value)
	return count, err
}

// copyListed adds the present values of all that a batch has changed, and reports whether its list was still there.
func copyListed(to *store.Batch, from store.Reader, batch uint64) (bool, error) {
	list, err := from.Get(listKey(batch))
	for r := codec.NewReader(list); r.Len() > 0 && err == nil; {
		key, end := r.Bytes(len(list)), r.Bytes(len(list))
		if len(end) == 0 {
			end = after(key)
			to.Delete(key)
		} else {
			to.DeleteRange(key, end)
		}
		err = cmp.Or(r.Err(), from.Scan(key, end, func(key, value []byte) bool { to.Set(key, value); return true }))
	}
	return list != nil, err
}

// Copy gives an empty store all that can be read in another, which nobody may be writing.
func Copy(to store.KV, from store.Reader) error {
	const batchBytes = 4 << 20
	var b store.Batch
	var failed error
	for start := []byte(nil); ; {
		err := from.Scan(start, nil, func(key, value []byte) bool {
			if b.Set(key, value); b.Len() >= batchBytes {
				failed = to.Write(&b)
				b.Reset()
			}
			return failed == nil
		})
		bad, is := errors.AsType[*store.BadValue](err)
		if !is {
			return cmp.Or(failed, err, to.Write(&b))
		}
		b.Set(keyPartial, []byte{})
		start = after(bad.Key)
	}
}

// CheckWhole reads all of a store. It returns damage unless the store could take the other's place.
func CheckWhole(kv store.Reader) error {
	if partial, err := kv.Get(keyPartial); err != nil {
		return err
	} else if partial != nil {
		return fmt.Errorf("%w: this copy was made from a damaged one", store.ErrCorrupt)
	}
	return kv.Scan(nil, nil, func(_, _ []byte) bool { return true })
}
