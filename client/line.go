package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/sleep"
)

// line is a batcher's batches that have yet to find a signer with room. The oldest has the first try, and the
// batcher makes no more meanwhile. So calls wait in one queue, in order, where their wait can be foreseen.
type line struct {
	emptied chan struct{}
	issued  uint64       // only the batcher's goroutine uses it
	calls   atomic.Int64 // in all its tickets so far

	mu      sync.Mutex
	waiting []*ticket // by ascending number
}

// ticket is one batch's claim on a line. The zero value belongs to none, and never waits.
type ticket struct {
	line    *line
	number  uint64
	calls   int64 // the line's, with its own
	waiting bool
	first   chan struct{} // wakes the batch when it has come to the front
}

// issue makes t a ticket that is waiting.
func (l *line) issue(t *ticket, calls int) {
	l.issued++
	*t = ticket{line: l, number: l.issued, calls: l.calls.Add(int64(calls)), first: make(chan struct{}, 1)}
	t.wait(true)
}

// awaitEmpty returns once the line is empty, and still so after a pause. It reports false if ctx ends first.
func (l *line) awaitEmpty(ctx context.Context, pause func() time.Duration) bool {
	for {
		for l.occupied() {
			select {
			case <-l.emptied:
			case <-ctx.Done():
				return false
			}
		}
		if d := pause(); d > 0 && !sleep.For(ctx, d) {
			return false
		}
		if !l.occupied() {
			return true
		}
	}
}

func (l *line) occupied() bool { return l.hasBefore(l.issued + 1) }

func (l *line) hasBefore(number uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0 && l.waiting[0].number < number
}

// behind reports whether an older batch waits.
func (t *ticket) behind() bool { return t.line != nil && t.line.hasBefore(t.number) }

// callsAfter returns how many calls younger batches have had. Those that are out may only be on their way back to the line.
func (t *ticket) callsAfter() int { return int(t.line.calls.Load() - t.calls) }

// wait has the batch join the line, or leave it.
func (t *ticket) wait(waiting bool) {
	l := t.line
	if l == nil || t.waiting == waiting {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	i, _ := slices.BinarySearchFunc(l.waiting, t, func(a, b *ticket) int { return cmp.Compare(a.number, b.number) })
	if t.waiting = waiting; waiting {
		l.waiting = slices.Insert(l.waiting, i, t)
	} else if l.waiting = slices.Delete(l.waiting, i, i+1); len(l.waiting) == 0 {
		wake(l.emptied)
	} else if i == 0 {
		wake(l.waiting[0].first)
	}
}
