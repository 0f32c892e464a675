package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quorate/internal/core/request"
)

// After an outage, or in an overload, thousands of treasuries can each have a few calls waiting: too few for a lane, and
// together far too many to wait behind. So the shared batcher keeps only what is new. Once it is backed up, it passes whole
// treasuries to the backlog's batcher, which has its own window, and its own room at each signer. Their further calls follow them.
//
// A backlog leaves treasury by treasury. A signer then loads, plans and saves each account once, and not once for each request.
const (
	// maxFresh bounds the shared batcher's batches, so that no signer takes one for a backlog's.
	maxFresh = request.BulkBatch - 1
	// From this wait on, the treasuries with the most calls give way.
	giveWayAfter = 2 * backedUpAfter
	// A call that has waited so long was made in an outage, and is part of its backlog however quiet its treasury is. One
	// that is made as the group returns can wait for half of that.
	staleAfter = 3 * time.Second
	// quietShare is the most that a quiet treasury has of the rate of those around it. Among equals, none overtakes.
	quietShare = 0.25
)

// stock is the calls of the backlog's batcher that have yet to join its queue. The book's lock guards it.
type stock struct {
	flows  []*flow // with stocked calls, in the order in which they fell behind
	calls  int
	credit int // how many more calls the others have had taken than the quiet ones
}

func (s *stock) add(c *call) {
	if len(c.flow.stocked) == 0 {
		s.flows = append(s.flows, c.flow)
	}
	c.flow.stocked = append(c.flow.stocked, c)
	s.calls++
}

// refill adds whole treasuries to a queue that lacks a batch of some size, until it has a full one. They go in the order in which
// they fell behind, which makes the longest wait the least. But quiet ones go ahead, with up to half of the calls.
func (s *stock) refill(now time.Time, queue []*call, size int) []*call {
	if len(queue) >= size {
		return queue
	}
	take := func(f *flow) (calls int) {
		calls = len(f.stocked)
		s.calls -= calls
		queue, f.stocked = append(queue, f.stocked...), nil
		return calls
	}
	if s.credit >= 0 {
		for _, q := range s.quiet(now) {
			if len(queue) >= maxBatch {
				break
			}
			s.credit -= take(q.flow)
		}
		s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool { return f.stocked == nil })
		if len(queue) < maxBatch { // no quiet one waits, and they can't save up
			s.credit = min(s.credit, 0)
		}
	}
	for len(queue) < maxBatch && len(s.flows) > 0 {
		s.credit += take(s.flows[0])
		s.flows[0], s.flows = nil, s.flows[1:]
	}
	gather(queue)
	return queue
}

// rated is a treasury with the calls that it has made in a second, since it fell behind.
type rated struct {
	flow *flow
	rate float64
}

// quiet returns the treasuries that call far less often than the average call's does, the quietest first. It goes by rates and
// not by counts, so that no treasury becomes a busy one by waiting.
func (s *stock) quiet(now time.Time) []rated {
	all, average := make([]rated, len(s.flows)), 0.0
	for i, f := range s.flows {
		span := time.Second + now.Sub(f.stocked[0].queuedAt) // a first call says little
		all[i] = rated{f, float64(f.unanswered) / span.Seconds()}
		average += all[i].rate * float64(len(f.stocked)) / float64(s.calls)
	}
	all = slices.DeleteFunc(all, func(r rated) bool { return r.rate > quietShare*average })
	// By exact rates, batches would be all single calls, which cost the signers most.
	slices.SortStableFunc(all, func(a, b rated) int { return cmp.Compare(int(a.rate), int(b.rate)) })
	return all
}

// gather puts each treasury's calls where its first is, in the order in which they were made. They may have fallen behind
// in any order, since a failed batch sheds its calls after those that were queued behind it.
func gather(queue []*call) {
	places := map[*flow]int{}
	for i, c := range slices.Backward(queue) {
		places[c.flow] = i
	}
	slices.SortFunc(queue, func(a, b *call) int {
		return cmp.Or(cmp.Compare(places[a.flow], places[b.flow]), cmp.Compare(a.serial, b.serial))
	})
}

// queued returns how many calls wait for a batch.
func (l *batcher) queued() int {
	if l.stock == nil {
		return len(l.queue)
	}
	return len(l.queue) + l.stock.calls
}

// room returns how many calls may wait for a batch. The backlog can have those of all treasuries.
func (l *batcher) room(maxPending int) int {
	if l.stock == nil {
		return maxPending
	}
	return 2 * maxPending
}

// fallBehind moves one of the shared batcher's calls to the backlog. The caller holds the book's lock, as for all below.
func (l *batcher) fallBehind(c *call) {
	c.await(false)
	c.batcher, c.batch, c.ballot = l.backlog, nil, nil
	l.backlog.push(c.queuedAt, c)
}

// thin passes treasuries to the backlog if the shared batcher is backed up: those that are late, and the busiest, which have a
// third of its queue. None is among the busiest in a queue that one batch can take, or until its calls together have waited
// as long as a stale one. So however the queue is made up, a quiet treasury's new calls stay.
func (l *batcher) thin(now time.Time) {
	if l.backlog == nil || len(l.queue) == 0 || now.Sub(l.queue[0].queuedAt) < giveWayAfter || now.Sub(l.thinned) < giveWayAfter {
		return
	}
	l.thinned = now
	loads := make([]int, len(l.queue))
	for i, c := range l.queue {
		loads[i] = c.flow.unanswered
	}
	slices.Sort(loads)
	busy := math.MaxInt
	if len(loads) > maxBatch {
		busy = loads[len(loads)*2/3]
	}
	long := l.longBacklog()
	l.queue = slices.DeleteFunc(l.queue, func(c *call) bool {
		load := c.flow.unanswered
		behind := c.late(now, long) || load >= busy && time.Duration(load)*now.Sub(c.queuedAt) >= staleAfter
		if behind && c.open() {
			l.fallBehind(c)
		}
		return behind
	})
}

// shedLate passes a batch's late calls to the backlog, if it is the shared batcher's and must look for a signer again. New
// calls would wait behind them, in the line or at that signer.
func (b *batch) shedLate(now time.Time) {
	failed := b.failed.Swap(false)
	if !failed && !b.ticket.waiting {
		return
	}
	var late []*call
	for _, c := range b.calls {
		if b.holds(c) && c.batcher.backlog != nil && c.late(now, c.batcher.longBacklog()) {
			late = append(late, c)
		}
	}
	for _, c := range late {
		c.batcher.fallBehind(c)
	}
}

// longBacklog reports whether a batch's worth waits in the backlog. Ask before moving calls there, or those that were sent
// together could be parted.
func (l *batcher) longBacklog() bool { return l.backlog.queued() >= maxBatch }

// late reports whether a call is stale, or its treasury has fallen behind. It is the same for a treasury's calls that were sent together.
func (c *call) late(now time.Time, longBacklog bool) bool {
	return c.flow.follows(longBacklog) || now.Sub(c.queuedAt) >= staleAfter
}
