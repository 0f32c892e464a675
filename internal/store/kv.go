package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// pebbleKV is the [KV] on disk.
//
// Its first error of any kind trips the breaker. From then on every operation returns that error,
// and Pebble is closed, because it would retry a failed compaction without end.
type pebbleKV struct {
	view // of the present
	db   *pebble.DB
	*breaker

	writing sync.Mutex
	written atomic.Uint64 // batches, ever

	syncing sync.Mutex
	synced  uint64 // batches
	mark    mark   // holds synced

	closing sync.Once
	closed  error
}

func createKV(dir string, o Options) error {
	if err := makeDir(o.FS, dir); err != nil {
		return err
	}
	b := newBreaker()
	db, err := pebble.Open(dir, pebbleOptions(o, b))
	if err == nil {
		err = db.Close()
	}
	if err := cmp.Or(b.err(), err); err != nil {
		return err
	}
	return createMark(o.FS, dir, 0)
}

func openKV(dir string, o Options) (*pebbleKV, error) {
	var synced uint64
	m, err := openMark(o.FS, dir, &synced)
	if err != nil {
		return nil, err
	}
	s := &pebbleKV{breaker: newBreaker(), mark: m}
	options := pebbleOptions(o, s.breaker)
	options.ErrorIfNotExists = true
	// Open waits for any compaction that starts meanwhile, which takes seconds after heavy load.
	_, slot := options.Experimental.CompactionScheduler.TrySchedule()
	if s.db, err = pebble.Open(dir, options); err != nil {
		release(m)
		return nil, s.trip(classify(err))
	}
	slot.Done()
	s.view = view{breaker: s.breaker, source: s.db}
	s.synced, err = countBatches(s, synced) // all durable: Pebble flushes what it replays
	s.written.Store(s.synced)
	if err := s.trip(err); err != nil {
		_ = s.Close()
		return nil, err
	}
	go func() {
		<-s.tripped
		_ = s.Close()
	}()
	return s, nil
}

// classify sorts Pebble's errors. Only some damage is marked as such, so whatever the operating
// system did not cause counts as damage, and so does a missing file.
func classify(err error) error {
	if _, system := errors.AsType[syscall.Errno](err); err == nil || system && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return damage("%v", err)
}

func (s *pebbleKV) Write(b *Batch) error {
	return s.guard(func() (err error) {
		batch := s.db.NewBatchWithSize(b.Len() + 64)
		defer release(batch)
		for op := range b.Ops() {
			switch op.Kind {
			case Set:
				err = batch.Set(op.Key, op.Value, nil)
			case Delete:
				err = batch.Delete(op.Key, nil)
			case DeleteRange:
				err = deleteRange(batch, op.Key, op.Value)
			}
			if err != nil {
				return err
			}
		}
		return s.commit(batch)
	})
}

func (s *pebbleKV) commit(batch *pebble.Batch) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := batch.Merge([]byte(tallyKey), tally{1, s.written.Load() + 1}.encode(), nil); err != nil {
		return err
	}
	defer s.forget()
	defer s.written.Add(1)
	return batch.Commit(pebble.NoSync)
}

func (s *pebbleKV) Sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	return s.guard(func() error {
		written := s.written.Load()
		if written == s.synced {
			return nil
		}
		err := s.db.LogData(nil, pebble.Sync)
		if err := cmp.Or(s.err(), err); err != nil {
			return err
		}
		s.synced = written
		return s.trip(s.mark.set(written))
	})
}

func (s *pebbleKV) Snapshot() Snapshot {
	v := &view{breaker: s.breaker}
	_ = s.guard(func() error { // a failure is permanent, so the snapshot's reads report it
		v.source = s.db.NewSnapshot()
		s.hold(v)
		return nil
	})
	return v
}

// Close waits for running operations, and returns the failure if there was one.
func (s *pebbleKV) Close() error {
	s.closing.Do(func() {
		s.closed = s.Sync()
		for _, v := range s.shut() {
			v.free()
		}
		s.forget()
		s.closed = cmp.Or(s.closed, s.db.Close(), s.err(), s.mark.SyncData())
		release(s.mark)
		_ = s.trip(errClosed)
	})
	return s.closed
}

// view reads the present or a snapshot.
type view struct {
	breaker *breaker
	source  interface {
		NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
		io.Closer
	}

	// Pebble's own Get skips the bloom filters of the bottom level, where most keys are, and the
	// usual question here is about an id that is new. So Get seeks with an iterator, which it keeps
	// until the next write.
	seeking sync.Mutex
	seeker  *pebble.Iterator
}

func (v *view) Get(key []byte) (value []byte, err error) {
	err = v.breaker.guard(func() (err error) {
		v.seeking.Lock()
		defer v.seeking.Unlock()
		if v.seeker == nil {
			if v.seeker, err = v.source.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
				return err
			}
		}
		if !v.seeker.SeekPrefixGE(key) {
			return v.seeker.Error()
		}
		found, err := v.seeker.ValueAndErr()
		value = append([]byte{}, found...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

// forget drops the iterator that Get keeps.
func (v *view) forget() {
	v.seeking.Lock()
	defer v.seeking.Unlock()
	if v.seeker != nil {
		release(v.seeker)
		v.seeker = nil
	}
}

func (v *view) Scan(from, to []byte, each func(key, value []byte) bool) error {
	if to != nil && bytes.Compare(from, to) >= 0 {
		return nil
	}
	return v.breaker.guard(func() error {
		keys, err := v.source.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			return err
		}
		defer release(keys)
		for ok := keys.First(); ok; ok = keys.Next() {
			if string(keys.Key()) == tallyKey {
				continue
			}
			if value, err := keys.ValueAndErr(); err != nil || !each(keys.Key(), value) {
				return err
			}
		}
		return keys.Error()
	})
}

// Close ends a snapshot. If the store has failed or closed, it has done that already.
func (v *view) Close() error {
	_ = v.breaker.guard(func() error {
		if v.breaker.drop(v) {
			v.free()
		}
		return nil
	})
	return nil
}

func (v *view) free() {
	v.forget()
	release(v.source)
}
