package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// MaxBatch is the size in bytes of the largest batch that a [KV] takes.
const MaxBatch = 1 << 30

// syncStep is after how many bytes the volumes are synced unasked. If they went to the disk in larger
// pieces, the log of blocks would wait behind them.
const syncStep = 512 << 10

// diskKV is the [KV] on disk. Each batch is appended to a volume, and its large values stay there.
// Pebble is the index: it has the small values and pointers to the others, so that its compactions
// rewrite little. It keeps no log, since a start replays the volumes from where the index ends.
//
// Invariants:
//   - The index on the disk is never ahead of what is durable in the volumes: see [shield].
//   - A volume is deleted only when neither that index nor any reader can point into it: see reclaim.go.
//
// Its first error, other than a [BadValue], trips the breaker. From then on every operation returns that error,
// and Pebble is closed, because it would retry a failed compaction without end.
type diskKV struct {
	view // of the present
	db   *pebble.DB
	*breaker
	reclaimer reclaimer
	cycle     *cycle
	syncer    chore
	checked   func(key []byte) bool // see [Options]
	facts     Facts                 // told of damaged batches

	writing sync.Mutex
	behind  behind
	grown   atomic.Uint64 // by the owner's writes, in bytes; it changes only under writing
	filling atomic.Bool   // the batch that began the last volume did: see [Batch.Fills]

	closing sync.Once
	closed  error
}

func createKV(dir string, o Options) error {
	if err := makeDir(o.FS, dir); err != nil {
		return err
	}
	if err := fillIndex(dir, o, func(*pebble.DB) error { return nil }); err != nil {
		return err
	}
	return createMark(o.FS, dir, 0)
}

func openKV(dir string, o Options) (*diskKV, error) {
	vs, err := openVolumes(o.FS, dir, o.Cache)
	if err != nil {
		return nil, err
	}
	logged, err := vs.checkBeforeOpening(o)
	if err == nil && logged { // they go into tables
		err = classify(fillIndex(dir, o, func(*pebble.DB) error { return nil }))
	}
	if err != nil {
		vs.release()
		return nil, err
	}
	s := &diskKV{breaker: newBreaker(), checked: o.Checked, facts: o.facts, reclaimer: reclaimer{chooser: chooser{tight: o.Tight}, emptied: map[uint64]uint64{}}}
	options := pebbleOptions(o, s.breaker, vs.sync)
	s.cycle = options.FS.(shield).cycle
	options.ErrorIfNotExists = true
	options.Experimental.SpanPolicyFunc = s.endOfTable
	// Open waits for any compaction that starts meanwhile, which takes seconds after heavy load.
	_, slot := options.Experimental.CompactionScheduler.TrySchedule()
	if s.db, err = pebble.Open(dir, options); err != nil {
		vs.release()
		return nil, s.trip(classify(err))
	}
	slot.Done()
	s.view = view{breaker: s.breaker, volumes: vs, source: s.db}
	if err := s.guard(func() error { return s.restore(o.format) }); err != nil {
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
	_, system := errors.AsType[syscall.Errno](err)
	if err == nil || errors.Is(err, ErrCorrupt) || system && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return damage("%v", err)
}

func (s *diskKV) Write(b *Batch) error {
	s.behind.complete()
	return s.lockAndWrite(b, nil)
}

func (s *diskKV) lockAndWrite(b *Batch, rest func()) error {
	if b.Len() > MaxBatch {
		return fmt.Errorf("a batch of %d bytes is above the limit of %d", b.Len(), MaxBatch)
	}
	return s.guard(func() error {
		s.writing.Lock()
		defer s.writing.Unlock()
		s.grown.Add(uint64(b.Len()))
		return s.write(b, rest)
	})
}

// write needs the lock. It trips the breaker itself, so that no write follows a failed one.
// Unless rest is nil, it works in steps, and calls that between them.
func (s *diskKV) write(b *Batch, rest func()) error {
	if err := s.err(); err != nil {
		return err
	}
	from := s.volumes.end()
	to, err := s.volumes.append(b.data, rest)
	if err == nil {
		err = s.index(b, from, to, nil, rest)
	}
	if to.offset/syncStep != from.offset/syncStep {
		s.syncer.soon(func() { _ = s.guard(s.volumes.sync) }) // a failure is permanent, so the next call reports it
	}
	if err == nil && to.volume > max(from.volume, 1) {
		s.filling.Store(b.fills)
		if b.fills || s.cycle.flushesAt(to.volume, s.volumes.size) {
			_, err = s.db.AsyncFlush() // so that a start has little to replay
		}
		if !b.fills {
			s.reclaimSoon()
		}
	}
	return s.trip(classify(err))
}

// flushIndex makes the index durable.
func (s *diskKV) flushIndex() error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-s.tripped:
	}
	return s.err()
}

func (s *diskKV) Sync() error {
	s.behind.complete()
	return s.guard(s.volumes.sync)
}

func (s *diskKV) Snapshot() Snapshot {
	s.behind.complete()
	frozen := &snapshot{view: view{breaker: s.breaker, volumes: s.volumes, frozen: true}, store: s}
	_ = s.guard(func() error { // a failure is permanent, so the snapshot's reads report it
		s.writing.Lock() // another goroutine may have begun the next write in steps
		defer s.writing.Unlock()
		frozen.pin = s.volumes.pins.add()
		frozen.source = s.db.NewSnapshot()
		s.volumes.pins.limit(frozen.pin, s.volumes.end().volume)
		s.hold(frozen)
		return nil
	})
	return frozen
}

// Close waits for running operations, and returns the failure if there was one.
func (s *diskKV) Close() error {
	s.closing.Do(func() {
		s.behind.complete()
		for _, frozen := range s.shut() {
			frozen.free()
		}
		s.reclaimer.Wait()
		s.syncer.Wait()
		s.forget()
		_ = s.trip(s.syncAll())
		s.closed = cmp.Or(s.err(), s.db.Close(), s.err())
		s.volumes.release()
		_ = s.trip(errClosed)
	})
	return s.closed
}

// syncAll syncs the volumes, unless the store has failed.
func (s *diskKV) syncAll() error {
	if err := s.err(); err != nil {
		return err
	}
	return s.volumes.sync()
}
