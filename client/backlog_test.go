package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

// returning is a group that is away until a time, and then takes bulk batches at its capacity, and others at once.
type returning struct {
	*apitest.Group
	back time.Time

	mu      sync.Mutex
	until   time.Time
	visits  int  // the sum of the batches' treasuries
	jumbled bool // a batch had a treasury's calls out of order
}

func (g *returning) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch now := time.Now(); {
	case now.Before(g.back):
		return nil, &Error{Code: request.CodeNoQuorum}
	case len(b.Items) < request.BulkBatch:
	case now.Before(g.until):
		return nil, &Error{Code: CodeOverloaded, RetryAfter: g.until.Sub(now)}
	default:
		g.until = now.Add(time.Duration(len(b.Items)) * time.Second / capacity)
	}
	latest := map[uint32]string{}
	for _, w := range b.Items {
		if latest[w.Treasury] == "" {
			g.visits++
		}
		g.jumbled = g.jumbled || w.ID < latest[w.Treasury]
		latest[w.Treasury] = w.ID
	}
	return g.Group.Submit(ctx, b)
}

func TestABacklogLeavesTreasuryByTreasuryAndNewWorkGoesAhead(t *testing.T) {
	const treasuries, each, outage = 300, 20, 3 * time.Second
	calmly(t, nil, func(w *world) {
		w.group.Create(slices.Repeat([]*charter.Policy{&w.group.Charter().Policy}, treasuries)...)
		g := &returning{Group: w.group, back: time.Now().Add(outage)}
		w.handler = api.Handler(func(string) (api.Group, bool) { return g, true })
		var open sync.WaitGroup
		for i := range (treasuries - 1) * each { // no treasury has funds, so each answer is the last
			open.Add(1)
			w.client.Treasury(uint32(1+i%(treasuries-1))).Send(w.Context(), withdrawal(fmt.Sprintf("%05d", i), 1000), func(Result, error) { open.Done() })
		}
		time.Sleep(outage + time.Second/2)
		began := time.Now()
		if r, _ := w.client.Treasury(treasuries).Withdraw(w.Context(), withdrawal("new", 1000), Received); r.Status != Refused || time.Since(began) > 50*time.Millisecond {
			w.Errorf("the treasury with no backlog gets %v after %v", r.Status, time.Since(began))
		}
		open.Wait()
		// The first batch leaves before the rest have fallen behind.
		if g.visits > treasuries+maxBatch || g.jumbled || time.Since(g.back) > treasuries*each*time.Second/capacity*11/10 {
			w.Errorf("batches came to a treasury %d times in %v; out of order: %v", g.visits, time.Since(g.back), g.jumbled)
		}
	})
}

func TestTheBusiestTreasuriesGiveWayFirst(t *testing.T) {
	l, now := &batcher{backlog: &batcher{stock: new(stock)}}, time.Now()
	add := func(calls int) *flow {
		f := new(flow)
		for range calls {
			l.push(now, &call{flow: f, batcher: l})
		}
		return f
	}
	quiet, busy := add(3), []*flow{add(300), add(300)}
	for range 200 {
		add(1)
	}
	l.thin(now.Add(giveWayAfter))
	if len(l.queue) != 203 || len(quiet.stocked) > 0 || !slices.Equal(l.backlog.stock.flows, busy) || l.backlog.unanswered != 600 {
		t.Errorf("%d calls are left, and %d treasuries have fallen behind", len(l.queue), len(l.backlog.stock.flows))
	}
}

func TestAStaleCallWhoseTryFailsIsNotSentAgainAsNewWork(t *testing.T) {
	l, now := &batcher{backlog: &batcher{stock: new(stock)}}, time.Now()
	stale, recent := &call{flow: new(flow), batcher: l}, &call{flow: new(flow), batcher: l}
	l.push(now.Add(-staleAfter), stale)
	l.push(now, recent)
	var b batch
	b.add(stale)
	b.add(recent)
	b.shedLate(now)
	if !b.holds(stale) {
		t.Fatal("a call left a batch that a signer has")
	}
	b.failed.Store(true)
	b.shedLate(now)
	if stale.batcher != l.backlog || !b.holds(recent) {
		t.Errorf("the batch holds the stale call: %v, and the recent one: %v", b.holds(stale), b.holds(recent))
	}
}

// Across regions a group needs over a second from its return to its first answer, and the queue is still full of others' calls.
func TestAQuietTreasurysCallsStayNewWorkWhileTheGroupReturns(t *testing.T) {
	l, back := &batcher{backlog: &batcher{stock: new(stock)}}, time.Now()
	for range 3 * maxBatch {
		l.push(back.Add(-time.Second), &call{flow: new(flow), batcher: l})
	}
	quiet := new(flow)
	var b batch
	for _, at := range []time.Time{back, back.Add(time.Second)} {
		l.push(at, &call{flow: quiet, batcher: l})
	}
	now := back.Add(1400 * time.Millisecond)
	l.thin(now)
	for _, c := range l.queue {
		b.add(c)
	}
	b.failed.Store(true)
	b.shedLate(now)
	if len(quiet.stocked) > 0 {
		t.Errorf("%d of its calls have joined the backlog", len(quiet.stocked))
	}
}

func TestACallWhoseTryFailsFollowsItsTreasuryIntoTheBacklog(t *testing.T) {
	l, now, f := &batcher{backlog: &batcher{stock: new(stock)}}, time.Now(), new(flow)
	c := &call{flow: f, batcher: l}
	l.push(now, c)
	l.backlog.push(now, &call{flow: f, batcher: l.backlog})
	var b batch
	b.add(c)
	b.failed.Store(true)
	if b.shedLate(now); c.batcher != l.backlog {
		t.Error("it is sent again as new work")
	}
}

// Busy treasuries would otherwise return to new work with each turn that they get, and fill its queues again.
func TestATreasuryIsBehindUntilItIsAnsweredOrTheBacklogEnds(t *testing.T) {
	b, now := newBook(DefaultMaxPending), time.Now()
	shared := &batcher{shared: true, backlog: &batcher{shared: true, stock: new(stock)}}
	next := func() *call {
		c := &call{flow: b.enter(0), batcher: shared}
		b.route(c, now)
		return c
	}
	old := next()
	shared.push(now, old)
	shared.fallBehind(old)
	shared.backlog.stock.refill(now, nil, maxBatch)
	if next().batcher != shared {
		t.Error("a call joins a backlog in which nothing waits")
	}
	for range maxBatch {
		shared.backlog.push(now, &call{flow: new(flow), batcher: shared.backlog})
	}
	if next().batcher != shared.backlog {
		t.Error("a call overtakes one that has left the stock")
	}
	if old.await(false); next().batcher != shared {
		t.Error("a call joins the backlog after its treasury has left it")
	}
}

func TestNewWorkIsOfferedToASignerWithNoQuorumAndTheOutagesCallsTakeNoRoom(t *testing.T) {
	calmly(t, nil, func(w *world) {
		r, k, full := w.client.router, &kind{knocks: true}, &Error{Code: CodeOverloaded}
		var held []func(error)
		for range 10 {
			held = append(held, r.begin(0, k, 1))
		}
		held[0](full)
		time.Sleep(2 * time.Second)
		r.begin(0, k, 1)(&Error{Code: request.CodeNoQuorum})
		r.begin(1, k, 1)(&Error{Code: CodeUnavailable})
		time.Sleep(defaultRest)
		if _, ok := r.knock(k); ok {
			w.Error("a batch is offered to one that is down, while the group may be up")
		}
		r.begin(2, k, 1)(&Error{Code: request.CodeNoQuorum})
		r.shun(2)
		time.Sleep(defaultRest)
		if _, ok := r.knock(new(kind)); ok {
			w.Error("a backlog's batch is offered")
		}
		if signer, ok := r.knock(k); !ok || signer != 0 {
			w.Fatal("the signer with no quorum gets no batch")
		}
		if signer, ok := r.knock(k); ok {
			w.Errorf("signer %d gets another at once", signer)
		}
		time.Sleep(defaultRest)
		r.begin(0, k, 1)(nil)
		held[1](full)
		if _, ok := r.pick(k, ^signerSet(1), leastBusy); !ok {
			w.Error("the signer is back, and has no room for new work")
		}
	})
}

func TestACallThatAnOutageHeldUpDoesNotCountAgainstASignerThatAnswersAgain(t *testing.T) {
	calmly(t, nil, func(w *world) {
		r, k, late := w.client.router, new(kind), &Error{Code: CodeTimeout}
		held, passed := r.begin(0, k, 1), r.begin(0, k, 1)
		r.begin(0, k, 1)(&Error{Code: request.CodeNoQuorum})
		time.Sleep(time.Second)
		passed(nil)
		held(late)
		if signer, ok := r.pick(k, ^signerSet(1), leastBusy); !ok || signer != 0 {
			w.Error("the signer gets no batch")
		}
		time.Sleep(time.Millisecond)
		r.begin(0, k, 1)(late)
		if _, ok := r.pick(k, ^signerSet(1), leastBusy); ok {
			w.Error("a new call's timeout doesn't count")
		}
	})
}

// stocked is a backlog's batcher with a clock, whose calls are answered as soon as they leave.
type stocked struct {
	batcher
	now time.Time
}

func newStocked() *stocked { return &stocked{batcher{stock: new(stock)}, time.Now()} }

func (s *stocked) add(c *call) {
	c.batcher = &s.batcher
	s.push(s.now, c)
}

func (s *stocked) refill(queue []*call, size int) []*call {
	queue = s.stock.refill(s.now, queue, size)
	for _, c := range queue {
		c.await(false)
	}
	return queue
}

func TestACallThatFallsBehindLateGoesBeforeItsTreasurysQueuedOnes(t *testing.T) {
	s, f := newStocked(), new(flow)
	early, late, other := &call{flow: f, serial: 1}, &call{flow: f, serial: 2}, &call{flow: new(flow), serial: 3}
	s.add(late)
	s.add(other)
	queue := s.refill(nil, maxBatch)
	s.add(early)
	if queue = s.refill(queue, maxBatch); !slices.Equal(queue, []*call{early, late, other}) || s.stock.calls != 0 {
		t.Errorf("the early call is at %d, and the late one at %d", slices.Index(queue, early), slices.Index(queue, late))
	}
}

func TestTreasuriesThatFindNoLaneJoinTheBacklog(t *testing.T) {
	b, now := newBook(DefaultMaxPending), time.Now()
	b.startLane = func() *batcher { return &batcher{lane: true} }
	shared := &batcher{shared: true, backlog: &batcher{shared: true, stock: new(stock)}}
	flood := func(treasury uint32) *call {
		c := &call{treasury: treasury, flow: b.enter(treasury), batcher: shared}
		c.flow.evictedAt = now
		b.route(c, now)
		c.batcher.push(now, c)
		return c
	}
	var calls []*call
	for treasury := range uint32(3 * maxLanes) {
		calls = append(calls, flood(treasury))
	}
	if len(b.lanes) != maxLanes || shared.backlog.queued() != 2*maxLanes || shared.queued() > 0 {
		t.Fatalf("%d lanes, %d calls in the backlog, and %d among new work", len(b.lanes), shared.backlog.queued(), shared.queued())
	}
	if flood(0).batcher != calls[0].batcher {
		t.Error("a treasury left its lane")
	}
	calls[1].await(false)
	if flood(100).batcher != calls[1].batcher || flood(1).batcher != shared.backlog {
		t.Error("an empty lane didn't pass to the next treasury that needs one")
	}
}

func TestQuietTreasuriesGetHalfOfABacklogBesideBusyOnes(t *testing.T) {
	const busy, each, quiet = 6, 20 * maxBatch, 20 * maxBatch
	s, quietOnes := newStocked(), map[*flow]bool{}
	addBusy := func() {
		for range busy / 2 {
			f := new(flow)
			for range each {
				s.add(&call{flow: f})
			}
		}
	}
	addBusy()
	for range quiet {
		f := new(flow)
		quietOnes[f] = true
		s.add(&call{flow: f})
	}
	addBusy()
	sent := 0
	for len(quietOnes) > 0 {
		for _, c := range s.refill(nil, maxBatch) {
			sent++
			delete(quietOnes, c.flow)
		}
	}
	if sent > 2*quiet+each {
		t.Errorf("%d calls left before the last of %d quiet treasuries'", sent, quiet)
	}
}

// When the newest and the shortest had two turns in three, the oldest calls waited three times as long as the backlog was.
func TestInALastingBacklogNoTreasuryIsOvertakenAgainAndAgain(t *testing.T) {
	const treasuries, each = 100, 100
	s, sent, since := newStocked(), 0, map[*flow]int{}
	add := func(f *flow, calls int) {
		since[f] = sent
		for range calls {
			s.add(&call{flow: f})
		}
	}
	for i := range treasuries {
		add(new(flow), each/2+i)
	}
	for sent < 10*treasuries*each {
		taken := map[*flow]int{}
		for _, c := range s.refill(nil, maxBatch) {
			if sent-since[c.flow] > treasuries*each {
				t.Fatalf("a call has waited for %d others", sent-since[c.flow])
			}
			taken[c.flow]++
		}
		for _, calls := range taken {
			sent += calls
		}
		for f, calls := range taken {
			add(f, calls)
		}
	}
}

// In a minute's overload, the group takes nothing for a while. A quiet treasury then has many calls waiting, and is quiet all the same.
func TestNoTreasuryBecomesBusyByWaiting(t *testing.T) {
	const tick, pausedFrom, pausedUntil = 100 * time.Millisecond, 20 * time.Second, 30 * time.Second
	s, quiet := newStocked(), map[*flow]bool{}
	flows, began := make([]*flow, 200), s.now
	for i := range flows {
		flows[i] = new(flow)
		quiet[flows[i]] = i >= 100
	}
	var queue []*call
	for n := range int(time.Minute / tick) {
		elapsed := time.Duration(n) * tick
		s.now = began.Add(elapsed)
		for i, f := range flows {
			calls := 10 // 100 a second, and 2 for the quiet
			if quiet[f] {
				calls = 1 - min((n+i)%5, 1)
			}
			for range calls {
				s.add(&call{flow: f})
			}
		}
		if elapsed >= pausedFrom && elapsed < pausedUntil {
			continue
		}
		queue = s.refill(queue, maxBatch)[maxBatch:]
		for _, f := range flows {
			if !quiet[f] || len(f.stocked) == 0 || elapsed < pausedUntil+3*time.Second {
				continue
			}
			if wait := s.now.Sub(f.stocked[0].queuedAt); wait > 3*time.Second {
				t.Fatalf("after %v, a quiet treasury's call has waited %v", elapsed, wait)
			}
		}
	}
}

func TestCallsThatWereSentTogetherStaySoWhileTheBacklogGrows(t *testing.T) {
	l, now := &batcher{backlog: &batcher{stock: new(stock)}}, time.Now()
	answering, stocked := &flow{behind: 1}, new(flow)
	for range maxBatch - 1 {
		l.backlog.push(now, &call{flow: stocked, batcher: l.backlog})
	}
	var b batch
	for _, f := range []*flow{answering, stocked, answering} {
		c := &call{flow: f, batcher: l}
		l.push(now, c)
		b.add(c)
	}
	b.failed.Store(true)
	b.shedLate(now)
	if first, last := b.holds(b.calls[0]), b.holds(b.calls[2]); first != last {
		t.Errorf("the batch holds a treasury's first call: %v, and its last: %v", first, last)
	}
}
