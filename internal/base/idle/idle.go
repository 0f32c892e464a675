// Package idle measures for how long a call has moved no byte. Links differ, so that says more than its whole time.
package idle

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// Watch is one call's stopwatch, which each byte sets back. It is safe for concurrent use.
type Watch struct {
	began   time.Time
	movedAt atomic.Int64 // since it began

	limit time.Duration
	alarm *time.Timer // nil without a limit
}

// New returns a watch that starts now.
func New() *Watch { return &Watch{began: time.Now()} }

// Limit returns a new watch, and a context that ends with this cause once the watch reaches the limit. Call stop when the call is over.
func Limit(ctx context.Context, limit time.Duration, cause error) (_ context.Context, _ *Watch, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &Watch{began: time.Now(), limit: limit, alarm: time.AfterFunc(limit, func() { cancel(cause) })}
	return ctx, w, func() {
		w.alarm.Stop()
		cancel(nil)
	}
}

// Move sets the watch back to zero.
func (w *Watch) Move() {
	w.movedAt.Store(int64(time.Since(w.began)))
	if w.alarm != nil {
		w.alarm.Reset(w.limit)
	}
}

// Time returns how long ago the last byte moved.
func (w *Watch) Time() time.Duration { return time.Since(w.began) - time.Duration(w.movedAt.Load()) }

// Body returns a body whose bytes set the watch back.
func (w *Watch) Body(body io.ReadCloser) io.ReadCloser { return watched{body, w} }

type watched struct {
	io.ReadCloser
	watch *Watch
}

func (b watched) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.watch.Move()
	}
	return n, err
}
