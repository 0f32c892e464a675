package sched

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// quickSync is the longest sync that is cheaper to sit through than to change threads for.
const quickSync = 300 * time.Microsecond

// File is an open file, or a stand-in whose descriptor is ^uintptr(0).
type File interface {
	Fd() uintptr
	SyncData() error
}

// Syncer syncs one file after another, for one goroutine at a time.
//
// A goroutine in a system call keeps its P until the monitor thread notices, and with one P nothing else
// runs meanwhile. So unless the last sync was quick, the next gives the P away first.
type Syncer struct {
	quick bool
	spent int64 // read and changed atomically
}

// Spent returns how long the disk has taken so far, without the waits for a P. Any goroutine may call it.
func (s *Syncer) Spent() time.Duration { return time.Duration(atomic.LoadInt64(&s.spent)) }

// WriteAt does what f.WriteAt does, and counts that as spent. A quick write ends before it can lose its P.
func (s *Syncer) WriteAt(f io.WriterAt, data []byte, at int64) (int, error) {
	start := time.Now()
	n, err := f.WriteAt(data, at)
	atomic.AddInt64(&s.spent, int64(time.Since(start)))
	return n, err
}

// SyncData does what f.SyncData does.
func (s *Syncer) SyncData(f File) error {
	sync := syncAside
	if s.quick || f.Fd() == ^uintptr(0) {
		sync = syncInPlace
	}
	took, err := sync(f)
	s.quick = took < quickSync
	atomic.AddInt64(&s.spent, int64(took))
	return err
}

// SyncData does what f.SyncData does, and gives the P away first.
func SyncData(f File) error { return new(Syncer).SyncData(f) }

// WholeFile is a [File] whose metadata can be synced too.
type WholeFile interface {
	Fd() uintptr
	Sync() error
}

// Sync is [SyncData] for f.Sync.
func Sync(f WholeFile) error {
	if f.Fd() == ^uintptr(0) {
		return f.Sync()
	}
	return syncWholeAside(f)
}

// Together runs some syncs side by side, so that they take as long as one.
func Together(syncs ...func() error) error {
	errs := make([]error, len(syncs))
	var others sync.WaitGroup
	for i, run := range syncs[1:] {
		others.Go(func() { errs[1+i] = run() })
	}
	errs[0] = syncs[0]()
	others.Wait()
	return errors.Join(errs...)
}

func syncInPlace(f File) (time.Duration, error) {
	start := time.Now()
	err := f.SyncData()
	return time.Since(start), err
}
