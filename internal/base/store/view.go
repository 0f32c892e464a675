package store

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// view reads the present or a snapshot.
type view struct {
	breaker *breaker
	volumes *volumes
	source  interface {
		NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
		io.Closer
	}

	// Pebble's own Get skips the bloom filters of the bottom level, where most keys are, and the
	// usual question here is about an id that is new. So entry seeks with an iterator, which it
	// keeps until the next write.
	seeking sync.Mutex
	seeker  *pebble.Iterator

	// A save or a peer scans a snapshot's segments one by one, in order. A new iterator would find its place in each
	// table anew, which costs more than a small segment's bytes. So a snapshot keeps that of its last scan.
	// Like the seeker, that holds the index's tables of its moment on the disk.
	frozen  bool
	scanner atomic.Pointer[pebble.Iterator] // while no scan has it
}

func (v *view) Get(key []byte) (value []byte, err error) {
	err = v.breaker.guard(func() (err error) {
		defer v.volumes.pins.remove(v.volumes.pins.add())
		value, err = v.entry(key)
		if p, ok := asPointer(value); ok {
			value, err = v.volumes.value(nil, key, p)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

// entry returns a copy of what the index has for a key: a value, a pointer or nil.
func (v *view) entry(key []byte) (_ []byte, err error) {
	v.seeking.Lock()
	defer v.seeking.Unlock()
	if v.seeker == nil {
		if v.seeker, err = v.source.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	if !v.seeker.SeekPrefixGE(key) {
		return nil, v.seeker.Error()
	}
	found, err := v.seeker.ValueAndErr()
	return append([]byte{}, found...), err
}

// forget drops the iterator that entry keeps.
func (v *view) forget() {
	v.seeking.Lock()
	defer v.seeking.Unlock()
	if v.seeker != nil {
		release(v.seeker)
		v.seeker = nil
	}
}

// entries is like Scan for what the index itself holds.
func (v *view) entries(from, to []byte, each func(key, entry []byte) bool) (err error) {
	keys := v.scanner.Swap(nil)
	if keys != nil {
		keys.SetBounds(from, to)
	} else if keys, err = v.source.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to}); err != nil {
		return err
	}
	defer func() {
		if err != nil || !v.frozen || !v.scanner.CompareAndSwap(nil, keys) {
			release(keys)
		}
	}()
	for ok := keys.First(); ok; ok = keys.Next() {
		if entry, err := keys.ValueAndErr(); err != nil || !each(keys.Key(), entry) {
			return err
		}
	}
	return keys.Error()
}

// snapshot is the [Snapshot] on disk.
type snapshot struct {
	view
	pin   *pin
	store *diskKV
}

// Close ends a snapshot. If the store has failed or closed, it has done that already.
func (s *snapshot) Close() error {
	_ = s.breaker.guard(func() error {
		if s.breaker.drop(s) {
			s.free()
			s.store.reclaimSoon()
		}
		return nil
	})
	return nil
}

func (s *snapshot) free() {
	s.forget()
	if keys := s.scanner.Swap(nil); keys != nil {
		release(keys)
	}
	release(s.source)
	s.volumes.pins.remove(s.pin)
}
