package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// breaker holds a store's first failure. It also tracks who is using Pebble, which panics if it is
// used after it was closed.
type breaker struct {
	tripped  chan struct{} // closed at the first failure
	stopping chan struct{} // closed when the store begins to close
	running  sync.WaitGroup

	mu        sync.Mutex
	failure   error
	closed    bool
	snapshots map[*snapshot]struct{}
}

func newBreaker() *breaker {
	return &breaker{tripped: make(chan struct{}), stopping: make(chan struct{}), snapshots: map[*snapshot]struct{}{}}
}

// trip makes err permanent, unless it is nil, and returns the first such error.
func (b *breaker) trip(err error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure == nil && err != nil {
		b.failure = err
		close(b.tripped)
	}
	return b.failure
}

func (b *breaker) err() error { return b.trip(nil) }

// guard runs an operation on Pebble. It also reports a failure that Pebble was not told about.
func (b *breaker) guard(operation func() error) error {
	b.mu.Lock()
	if b.failure != nil || b.closed {
		defer b.mu.Unlock()
		return cmp.Or(b.failure, errClosed)
	}
	b.running.Add(1)
	b.mu.Unlock()
	defer b.running.Done()
	err := operation()
	if IsBadValue(err) {
		return cmp.Or(b.err(), err)
	}
	return b.trip(classify(err))
}

// shut refuses new operations, waits for the running ones, and returns the snapshots left open.
func (b *breaker) shut() []*snapshot {
	b.mu.Lock()
	b.closed = true
	close(b.stopping)
	b.mu.Unlock()
	b.running.Wait()
	return slices.Collect(maps.Keys(b.snapshots))
}

func (b *breaker) hold(s *snapshot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.snapshots[s] = struct{}{}
}

// drop reports whether the snapshot was still held.
func (b *breaker) drop(s *snapshot) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, held := b.snapshots[s]
	delete(b.snapshots, s)
	return held
}
