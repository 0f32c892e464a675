package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/server/api"
)

// forgetful is a busy group that pays nothing, and can come to deny what it has acknowledged.
type forgetful struct {
	*busy
	denies atomic.Bool
}

func (g *forgetful) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	records, err := g.busy.Lookup(ctx, refs)
	for i, ref := range refs {
		if records[i].Status = Received; g.denies.Load() {
			records[i] = request.Record{ID: ref.ID}
		}
	}
	return records, err
}

func (g *forgetful) Confirmations(ctx context.Context, after uint64, scope access.Scope, each func(uint64, []request.Record, bool) error) error {
	return g.busy.Confirmations(ctx, after, scope, func(uint64, []request.Record, bool) error { return each(after, nil, false) })
}

func TestARetractedCallDoesNotWaitThroughTheQueueAgain(t *testing.T) {
	calmly(t, nil, func(w *world) {
		g := &forgetful{busy: w.makeBusy(0)}
		w.handler = api.Handler(func(string) (api.Group, bool) { return g, true })
		send := func(id string) { w.client.Send(w.Context(), withdrawal(id, 1000), func(Result, error) {}) }
		w.must(w.client.Warm(w.Context()))
		send("first")
		time.Sleep(time.Second)
		g.mu.Lock()
		g.until = time.Now().Add(time.Minute)
		g.mu.Unlock()
		for n := range 200 { // the first few are turned away, and the rest queue behind them
			send(fmt.Sprint(n))
			time.Sleep(10 * time.Millisecond)
		}
		g.denies.Store(true)
		time.Sleep(2 * time.Second)
		w.client.book.mu.Lock()
		defer w.client.book.mu.Unlock()
		queue := w.client.anyBatcher.queue
		if at := slices.IndexFunc(queue, func(c *call) bool { return c.ID == "first" }); at != 0 || len(queue) < 100 {
			w.Errorf("it has place %d in a queue of %d", at, len(queue))
		}
	})
}

func TestARetractedCallsTimeInTheQueueIsNoWaitForAConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, c := newBook(1), &call{until: Confirmed}
		b.usual = time.Minute // so that only the call's own wait counts
		b.settle(c, Result{Status: Received}, time.Now())
		b.unlist(c)
		time.Sleep(2 * time.Second)
		b.settle(c, Result{Status: Received}, time.Now())
		time.Sleep(10 * time.Millisecond)
		if got := b.confirmationTime(time.Now()); got != 10*time.Millisecond {
			t.Errorf("a new call is to expect %v", got)
		}
	})
}
