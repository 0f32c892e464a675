package signer

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/access"
	"quorate/internal/core/replica"
)

func TestOneKeysStalledStreamsHoldBoundedPagesAndStopNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, pages, full = 500, 3, 2000
		l := &loop{Signer: new(Signer)}
		l.inbox.init(0)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var given, ended atomic.Int64
		open := func(key byte, pageSize int, write func()) {
			st := &stream[struct{}]{read: func(_ time.Time, _ *replica.Replica, after uint64) ([]struct{}, uint64, bool, error) {
				return make([]struct{}, pageSize), after + 1, true, nil
			}}
			var last uint64
			go func() {
				_ = st.run(WithCaller(ctx, replica.Caller{Key: access.Key{key}}), l.Signer, func(p page[struct{}], _ bool) error {
					items, cursor := p.items, p.cursor
					given.Add(int64(len(items)))
					write()
					if last++; cursor != last {
						t.Errorf("page %d came in place of %d", cursor, last)
					}
					if cursor < pages {
						return nil
					}
					ended.Add(1)
					return io.EOF
				})
			}()
		}
		turns := func() { // only when the loop is woken
			for synctest.Wait(); len(l.inbox.ready) > 0; synctest.Wait() {
				for _, e := range l.inbox.take(nil) {
					e(l, time.Now())
				}
				l.subscribers = slices.DeleteFunc(l.subscribers, func(sub subscriber) bool {
					_, open := sub.feed(time.Now(), nil)
					return !open
				})
			}
		}

		stalled := make(chan struct{})
		for range streams {
			open(1, full, func() {
				select {
				case <-stalled:
				case <-ctx.Done():
				}
			})
		}
		turns()
		require.LessOrEqual(t, given.Load(), int64(backlogItems/2+full))

		open(2, full, func() {})
		open(1, 1, func() {})
		turns()
		require.EqualValues(t, 2, ended.Load(), "another key's stream, and one with short pages")

		close(stalled)
		turns()
		require.EqualValues(t, 2+streams, ended.Load())
		require.Empty(t, l.inbox.backlog.byKey)
	})
}
