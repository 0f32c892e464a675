package signer

import (
	"context"
	"sync"
	"time"

	"quorate/internal/core/replica"
)

// minShare is how long a turn of the loop may spend on starting clients' calls, on their views, or on their streams, however little
// else it does. A busy loop gives each as long as the rest of its turn took.
const minShare = 5 * time.Millisecond

// callQueue holds the calls whose cost grows with their ids. A caller may have a thousand open, with a thousand
// ids each. So the loop takes only some in each turn, between its rounds, and from one caller after another.
type callQueue struct {
	mu    sync.Mutex
	calls replica.Turns[event]
}

func (q *callQueue) post(caller replica.Caller, e event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls.Add(caller, e)
}

// next returns nil if no call waits.
func (q *callQueue) next() event {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.calls.Next()
}

// takeCalls starts queued calls for a share of the turn.
func (l *loop) takeCalls(now time.Time) {
	for end := time.Now().Add(l.share); time.Now().Before(end); {
		e := l.inbox.calls.next()
		if e == nil {
			return
		}
		e(l, now)
	}
	l.inbox.poke()
}

// takeViews is for [replica.Config.PaceViews]. Its time is left out of the next share, which would otherwise grow with it.
func (l *loop) takeViews(next func() (more bool)) {
	began := time.Now()
	for next() && time.Since(began) < l.share {
		continue
	}
	l.viewing = time.Since(began)
}

type callerKey struct{}

// WithCaller has the reads and streams that get this context wait in a caller's turn.
func WithCaller(ctx context.Context, c replica.Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

func callerOf(ctx context.Context) replica.Caller {
	c, _ := ctx.Value(callerKey{}).(replica.Caller)
	return c
}
