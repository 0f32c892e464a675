package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

var errEnough = errors.New("enough")

// firstEvents follows the events until it has been told so many things.
func (w *world) firstEvents(after uint64, n int) error {
	ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
	defer cancel()
	return w.client.Events(ctx, after, Filter{}, func(Event) error {
		if n--; n == 0 {
			return errEnough
		}
		return nil
	})
}

func TestEventsBeginHoweverLongAStreamTakesToOpen(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.Cleanup(func() { time.Sleep(callTimeout) })
		w.beforeView = func() { time.Sleep(time.Second) }
		if err := w.firstEvents(1, 1); err != errEnough {
			w.Fatal(err)
		}
	})
}

func TestEventsOutliveTheirCredential(t *testing.T) {
	var expired atomic.Int64
	at := time.Time{}
	tamper := func(path string, _ int, line []byte) []byte {
		if path == "events" && time.Now().After(at) && expired.Add(1) <= 3 {
			time.Sleep(time.Until(at.Add(110 * time.Millisecond))) // so that all three end together
			return []byte(`{"error":{"code":"bad_credential","message":"expired","final":true}}` + "\n")
		}
		return line
	}
	calmly(t, tamper, func(w *world) {
		at = time.Now().Add(time.Second)
		if err := w.firstEvents(0, 80); err != errEnough || expired.Load() < 3 {
			w.Fatal(err)
		}
	})
}

func TestAnOutageLeavesNoLongTrustInTheStream(t *testing.T) {
	silent := func(path string, _ int, line []byte) []byte {
		if position, _, found := bytes.Cut(line, []byte(`,"results"`)); path == "confirmations" && found {
			return append(position, "}\n"...)
		}
		return line
	}
	for limit, most := range map[time.Duration]time.Duration{time.Minute: 6 * time.Second, 4 * time.Second: 3 * time.Second} {
		calmly(t, silent, func(w *world) {
			w.must(w.client.Warm(w.Context()))
			w.client.book.mu.Lock()
			w.client.book.usual = time.Minute
			w.client.book.mu.Unlock()
			w.group.Hold(true)
			time.AfterFunc(time.Second, func() { w.group.Hold(false) })
			ctx, cancel := context.WithTimeout(w.Context(), limit)
			defer cancel()
			began := time.Now()
			if _, err := w.client.Withdraw(ctx, withdrawal("hidden", 1000), Confirmed); err != nil || time.Since(began) > most {
				w.Errorf("%v, after %v", err, time.Since(began))
			}
		})
	}
}

func TestNoCallIsShedForAnOutageThatIsOver(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.makeBusy(0)
		w.client.book.usual = math.MaxInt64 / 4 // so that the burst's own confirmations don't wear it down in time
		if o := w.offer(5*capacity, 1, 30*time.Second); o.confirmed.Load() != 5*capacity {
			w.Errorf("%d were confirmed, and %d refused", o.confirmed.Load(), o.refusedAtOnce.Load()+o.other.Load())
		}
	})
}

// stuck is a group whose requests stay received until it is freed. It counts the calls that wait for them.
type stuck struct {
	*apitest.Instant
	freed      atomic.Bool
	open, most atomic.Int64
	mu         sync.Mutex
}

func (g *stuck) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	records, err := g.Instant.Lookup(ctx, refs)
	for i := 0; i < len(records) && !g.freed.Load(); i++ {
		records[i].Status = Received
	}
	return records, err
}

func (g *stuck) Await(ctx context.Context, _ []request.Ref, _ request.Status) ([]request.Record, error) {
	g.mu.Lock()
	g.most.Store(max(g.most.Load(), g.open.Add(1)))
	g.mu.Unlock()
	defer g.open.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCallersThatWaitForSubmittedShareLookUps(t *testing.T) {
	calmly(t, nil, func(w *world) {
		g := &stuck{Instant: apitest.NewInstant()}
		w.handler = api.Handler(func(string) (api.Group, bool) { return g, true })
		w.Cleanup(func() { time.Sleep(callTimeout) })
		c := w.connect(Config{Key: g.Secrets.Requester})
		time.AfterFunc(3*time.Second, func() { g.freed.Store(true) })
		var callers sync.WaitGroup
		for n := range 1000 {
			callers.Go(func() {
				if r, err := c.Withdraw(w.Context(), withdrawal(fmt.Sprint(n), 1000), Submitted); err != nil || r.Status < Submitted || r.ID != fmt.Sprint(n) {
					w.Errorf("%+v, %v", r, err)
				}
			})
		}
		callers.Wait()
		if most := g.most.Load(); most == 0 || most > maxPolls*7 {
			w.Errorf("%d calls waited at once", most)
		}
	})
}

// quorumless answers only what needs no quorum.
type quorumless struct{ *apitest.Group }

func (quorumless) View(context.Context, func(*plan.View) error) error {
	return &Error{Code: CodeNoQuorum, RetryAfter: 200 * time.Millisecond}
}

func (g quorumless) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func TestAConfirmedIDCanBeReadWithoutAQuorum(t *testing.T) {
	calmly(t, nil, func(w *world) {
		w.handler = api.Handler(func(string) (api.Group, bool) { return quorumless{w.group}, true })
		for range 10 {
			ctx, cancel := context.WithTimeout(w.Context(), time.Second)
			if _, err := w.client.Balance(ctx); err == nil {
				w.Fatal("a balance without a quorum")
			}
			cancel()
			ctx, cancel = context.WithTimeout(w.Context(), 2*time.Second)
			results, err := w.client.Status(ctx, "paid")
			if cancel(); err != nil || results[0].Status != Confirmed {
				w.Fatalf("%+v, %v", results, err)
			}
			sleep.For(w.Context(), 130*time.Millisecond)
		}
	})
}

// Each page has seen one more request pass through the status, so no two agree on the end.
func TestAMovingListEndsInEveryGroupOnceAQuorumHasAnswered(t *testing.T) {
	for _, group := range []struct{ quorum, weakQuorum int }{{5, 3}, {6, 5}, {7, 7}, {3, 3}, {9, 8}} {
		said := pages{}
		for signer := range group.quorum {
			said.add(signer, Page{Next: uint64(11 + signer), More: true, Results: []Result{{ID: "a", Number: uint64(10 + signer), Status: Received}}})
		}
		if page, found := said.merge(Query{Status: Received, Limit: 100}, group.weakQuorum, group.quorum); !found || page.Next < 9 {
			t.Errorf("%+v: got %+v, %t", group, page, found)
		}
	}
}

// outage is a group that has no quorum for a while, and is otherwise instant.
type outage struct {
	*apitest.Instant
	until time.Time
}

func (g outage) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	if time.Now().Before(g.until) {
		time.Sleep(2 * time.Second)
		return nil, &Error{Code: CodeNoQuorum, RetryAfter: 200 * time.Millisecond}
	}
	return g.Instant.Submit(ctx, b)
}

func TestBatchesThatWaitedOutAnOutageLeaveTogether(t *testing.T) {
	calmly(t, nil, func(w *world) {
		g := outage{apitest.NewInstant(), time.Now().Add(6 * time.Second)}
		w.handler = api.Handler(func(string) (api.Group, bool) { return g, true })
		w.Cleanup(func() { time.Sleep(callTimeout) })
		w.client = w.connect(Config{Key: g.Secrets.Requester, Unbatched: true})
		o := w.offer(500, 2, time.Minute)
		if late := time.Since(g.until); o.confirmed.Load() != 1000 || late > 3*time.Second {
			w.Errorf("%d were confirmed, the last %v after the outage", o.confirmed.Load(), late)
		}
	})
}

func TestAFewAnswersAroundAShortOutageAreNoRate(t *testing.T) {
	b, l, now := newBook(DefaultMaxPending), new(batcher), time.Now()
	for range 2000 {
		l.push(now, &call{flow: new(flow), batcher: l})
	}
	for _, gap := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond} {
		now = now.Add(gap)
		for range 20 {
			l.answered(now)
		}
	}
	if b.tooLateToJoin(now, &call{batcher: l, deadline: now.Add(40 * time.Second)}) {
		t.Error("a call with 40 s was turned away")
	}
}

// With a slow ledger every call is overdue, and taking them in turn would reach a hidden one minutes late.
func TestTheCallThatHasWaitedLongestIsLookedUpWhateverTheCrowd(t *testing.T) {
	b, long := newBook(DefaultMaxPending), time.Now().Add(-time.Minute)
	crowd := make([]call, 30_000)
	for i := range crowd {
		crowd[i].until, crowd[i].status = Confirmed, Received
		b.settle(&crowd[i], Result{Status: Received}, long)
	}
	hidden := &crowd[0]
	if !slices.Contains(b.takeOverdue(), hidden) || slices.Contains(b.takeOverdue(), hidden) {
		t.Fatal("the oldest call is not looked up first, and once")
	}
	hidden.checked = long
	if calls := b.takeOverdue(); !slices.Contains(calls, hidden) || !slices.Contains(calls, &crowd[2*overdueSize]) {
		t.Error("the oldest call and the next in turn are not both looked up")
	}
}
