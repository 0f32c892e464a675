package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

const capacity = 2000 // requests a second

// busy is a group that takes so many new requests a second, and turns away what would wait half a second.
type busy struct {
	*apitest.Instant
	slow time.Duration // is added to every answer, and to every line of a stream

	mu    sync.Mutex
	until time.Time
	taken map[string]bool // by id
}

func (w *world) makeBusy(slow time.Duration) *busy {
	g := &busy{Instant: apitest.NewInstant(), slow: slow, taken: map[string]bool{}}
	w.handler = api.Handler(func(string) (api.Group, bool) { return g, true })
	w.Cleanup(func() { time.Sleep(callTimeout) }) // for the answers that no caller waits for
	w.client = w.connect(Config{Key: g.Secrets.Requester})
	return g
}

func (g *busy) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	g.mu.Lock()
	wait := max(time.Until(g.until), 0)
	if wait > time.Second/2 {
		g.mu.Unlock()
		return nil, &Error{Code: CodeOverloaded, RetryAfter: wait / 2}
	}
	before := len(g.taken)
	for _, item := range b.Items {
		g.taken[item.ID] = true
	}
	g.until = time.Now().Add(wait + time.Duration(len(g.taken)-before)*time.Second/capacity)
	g.mu.Unlock()
	time.Sleep(wait + g.slow)
	return g.Instant.Submit(ctx, b)
}

func (g *busy) count() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return int64(len(g.taken))
}

func (g *busy) View(ctx context.Context, read func(*plan.View) error) error {
	time.Sleep(g.slow)
	return g.Instant.View(ctx, read)
}

func (g *busy) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (g *busy) Confirmations(ctx context.Context, after uint64, scope access.Scope, each func(uint64, []request.Record, bool) error) error {
	return g.Instant.Confirmations(ctx, after, scope, func(position uint64, records []request.Record, more bool) error {
		if len(records) == 0 {
			sleep.For(ctx, g.slow)
		}
		return each(position, records, more)
	})
}

// outcomes counts how calls ended.
type outcomes struct{ confirmed, refusedAtOnce, other atomic.Int64 }

// offer sends at a rate for some seconds, and waits for the answers. A limit of 0 is no deadline.
func (w *world) offer(rate, seconds int, limit time.Duration) *outcomes {
	o, series := new(outcomes), time.Now().UnixNano()
	var open sync.WaitGroup
	for n := range rate * seconds {
		if n%(rate/100) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		ctx, cancel, began := w.Context(), func() {}, time.Now()
		if limit > 0 {
			ctx, cancel = context.WithTimeout(ctx, limit)
		}
		open.Add(1)
		w.client.Send(ctx, withdrawal(fmt.Sprint(series, "-", n), 1000), func(r Result, err error) {
			switch e, _ := errors.AsType[*Error](err); {
			case err == nil && r.Status != Confirmed:
				return
			case err == nil:
				o.confirmed.Add(1)
			case e.Code == CodeOverloaded && time.Since(began) == 0:
				o.refusedAtOnce.Add(1)
			default:
				o.other.Add(1)
			}
			cancel()
			open.Done()
		})
	}
	open.Wait()
	return o
}

func TestCallersWithDeadlinesGetAllThatAnOverloadedGroupPays(t *testing.T) {
	const seconds = 8
	for _, times := range []int{2, 5} {
		calmly(t, nil, func(w *world) {
			g := w.makeBusy(0)
			o := w.offer(times*capacity, seconds, 5*time.Second)
			confirmed, refused, other := o.confirmed.Load(), o.refusedAtOnce.Load(), o.other.Load()
			if confirmed < capacity*seconds || confirmed < g.count()*9/10 || other > refused/20 {
				w.Errorf("at %d times the capacity, %d were taken: %d confirmed, %d refused at once, and %d neither", times, g.count(), confirmed, refused, other)
			}
			time.Sleep(2 * time.Second)
			if o := w.offer(capacity/10, 1, 200*time.Millisecond); o.confirmed.Load() != capacity/10 {
				w.Errorf("afterwards only %d were confirmed quickly", o.confirmed.Load())
			}
		})
	}
}

// A call that the group's last rate would make late can only be later for a stall.
func TestRefusalsStayQuickThroughAStallInAnOverload(t *testing.T) {
	calmly(t, nil, func(w *world) {
		g := w.makeBusy(0)
		time.AfterFunc(3*time.Second, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.until = g.until.Add(1500 * time.Millisecond)
		})
		o := w.offer(5*capacity, 7, 5*time.Second)
		if confirmed, other := o.confirmed.Load(), o.other.Load(); confirmed < 5*capacity || other > o.refusedAtOnce.Load()/50 {
			w.Errorf("%d were confirmed, %d refused at once, and %d neither", confirmed, o.refusedAtOnce.Load(), other)
		}
	})
}

func TestCallersWithTimeEnoughAreNeverTurnedAway(t *testing.T) {
	for _, limit := range []time.Duration{0, time.Minute} {
		calmly(t, nil, func(w *world) {
			w.makeBusy(0)
			began := time.Now()
			o := w.offer(5*capacity, 2, limit)
			if took := time.Since(began); o.confirmed.Load() != 10*capacity || took > 11*time.Second {
				w.Errorf("with a limit of %v, %d were confirmed in %v", limit, o.confirmed.Load(), took)
			}
		})
	}
}

func TestWhatHasExpiredIsNeverSent(t *testing.T) {
	calmly(t, nil, func(w *world) {
		g := w.makeBusy(0)
		g.until = time.Now().Add(3 * time.Second)
		o := w.offer(5000, 1, time.Second)
		if time.Sleep(callTimeout); g.count() > 0 || o.other.Load() != 5000 {
			w.Errorf("%d were taken, and %d timed out", g.count(), o.other.Load())
		}
	})
}

func TestAStreamStaysWhenTheWholeGroupIsSlow(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.makeBusy(time.Second)
		if o := w.offer(100, 20, 0); o.confirmed.Load() != 2000 || w.client.Stats().Streams > 2 {
			w.Errorf("%d were confirmed, with %+v", o.confirmed.Load(), w.client.Stats())
		}
	})
}

// However many contexts end at once, only the reaper asks for the lock that Send needs.
func TestContextsThatEndDoNotQueueForTheLock(t *testing.T) {
	b, l := newBook(DefaultMaxPending), &batcher{}
	b.ended = make(chan *scope) // so that each watch is seen to get as far as handing over
	defer b.close()
	ctx, cancel := context.WithCancel(t.Context())
	const calls = 100
	for n := range calls {
		own, end := context.WithCancel(ctx)
		defer end()
		if err := b.add(own, &call{Withdrawal: withdrawal(fmt.Sprint(n), 1000), batcher: l}); err != nil {
			t.Fatal(err)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	cancel()
	for range calls {
		<-b.ended
	}
}
