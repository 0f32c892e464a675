package replica

import (
	"slices"
	"time"

	"quorate/internal/base/fading"
	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// lanes queues batches by share. Treasuries take turns at each block, and so do the requesters of each.
// share.go says how much each may put in. Only those that have lately sent something have a lane.
type lanes struct {
	turns      []*treasuryLanes // those that have waited longest for a turn first
	byTreasury map[uint32]*treasuryLanes
	byShare    map[access.Share]*lane
	queued     int // requests
	// floodCredit is like a lane's credit, for the bulk batches of all treasuries' own lanes together.
	floodCredit int
}

// treasuryLanes is the lanes of one treasury, or those that span treasuries.
type treasuryLanes struct {
	treasury uint32
	turns    []*lane // never empty
	placed   bool    // only during [lanes.take]: it has its place for the next block
	queued   int
}

type lane struct {
	share access.Share
	among *treasuryLanes
	// Batches that have been in a block come first, so that second looks get through a flood.
	again, fresh []*call
	queued       int // requests
	// credit is how many requests it may still add. A batch can't be split, so it goes if there is any
	// credit, and later blocks pay off the debt.
	credit  int
	largest int       // see [grant]
	passed  time.Time // since when it has had credit for each block, and put nothing in

	served     fading.Count // requests
	turnedAway fading.Count // calls
}

// grant is what a share may put in the signer's next block.
type grant struct {
	requests int // on average
	largest  int // in one batch: without this bound, every signer could run up the debt of a batch at once
}

// mostPassed is after how long a batch goes though it is too large. A liar can keep the bound low for ever, by stuffing its
// blocks with a requester's old batches. So this must be well within a call's life, however long rounds are.
const mostPassed = callLife / 5

// A call that is turned away is told to stay away for these two, and for half of what its lane's front has
// waited. So the lane doesn't run dry meanwhile, and however many wait, refusing them takes little of a core.
const (
	leastRetry   = 20 * time.Millisecond
	retryPerCall = 5 * time.Millisecond // that was turned away in the last second
)

// turnAway returns when a call that found the lane full should come again. A wait for longer than a lane holds was an outage's.
func (l *lane) turnAway(now time.Time, holds time.Duration) time.Duration {
	waited := min((*l.front())[0].waited(now), holds)
	return min(leastRetry+waited/2+retryPerCall*time.Duration(l.turnedAway.Add(now, time.Second, 1)), callLife)
}

// laneOf returns a share's lane, which it adds if need be.
func (ls *lanes) laneOf(s access.Share) *lane {
	if l := ls.byShare[s]; l != nil {
		return l
	}
	if ls.byShare == nil {
		ls.byTreasury, ls.byShare = map[uint32]*treasuryLanes{}, map[access.Share]*lane{}
	}
	t := ls.byTreasury[s.Treasury]
	if t == nil {
		t = &treasuryLanes{treasury: s.Treasury}
		ls.byTreasury[s.Treasury], ls.turns = t, append(ls.turns, t)
	}
	l := &lane{share: s, among: t}
	ls.byShare[s], t.turns = l, append(t.turns, l)
	return l
}

func (ls *lanes) count(l *lane, requests int) {
	l.queued += requests
	l.among.queued += requests
	ls.queued += requests
}

func (ls *lanes) add(c *call) {
	l := ls.laneOf(c.share)
	if c.tried {
		l.again = append(l.again, c)
	} else {
		l.fresh = append(l.fresh, c)
	}
	c.queued = true
	ls.count(l, len(c.batch.Items))
}

func (l *lane) front() *[]*call {
	if len(l.again) > 0 {
		return &l.again
	}
	return &l.fresh
}

func (ls *lanes) pop(l *lane) {
	queue := l.front()
	c := (*queue)[0]
	(*queue)[0], *queue, c.queued = nil, (*queue)[1:], false
	ls.count(l, -len(c.batch.Items))
}

func (c *call) floods() bool { return c.share.Treasury != request.All && access.IsBulk(c.batch) }

// peek drops the batches at a lane's front that nobody waits for, and returns the next, or nil.
func (ls *lanes) peek(l *lane) *call {
	for ; len(*l.front()) > 0; ls.pop(l) {
		if c := (*l.front())[0]; !c.finished() {
			return c
		}
	}
	return nil
}

// any reports whether a batch is waiting whose share is allowed anything.
func (ls *lanes) any(allowance func(access.Share) grant) bool {
	goes := func(l *lane) bool { return ls.peek(l) != nil && allowance(l.share).requests > 0 }
	return slices.ContainsFunc(ls.turns, func(t *treasuryLanes) bool { return slices.ContainsFunc(t.turns, goes) })
}

func (l *lane) renew(now time.Time, g grant) {
	l.credit, l.largest = min(l.credit, 0)+g.requests, g.largest
	switch {
	case l.credit <= 0 || l.queued == 0:
		l.passed = time.Time{}
	case l.passed.IsZero():
		l.passed = now
	}
}

func (l *lane) allows(now time.Time, requests int) bool {
	return l.credit > 0 && (requests <= l.largest || !l.passed.IsZero() && now.Sub(l.passed) >= mostPassed)
}

// renew gives each lane its credit for a block, and drops those that have nothing left to remember.
func (ls *lanes) renew(now time.Time, memory time.Duration, allowance func(access.Share) grant) {
	ls.turns = slices.DeleteFunc(ls.turns, func(t *treasuryLanes) bool {
		t.turns = slices.DeleteFunc(t.turns, func(l *lane) bool {
			l.renew(now, allowance(l.share))
			idle := l.served.Add(now, memory, 0) == 0 && ls.peek(l) == nil && l.credit >= 0
			if idle {
				delete(ls.byShare, l.share)
			}
			return idle
		})
		if len(t.turns) == 0 {
			delete(ls.byTreasury, t.treasury)
		}
		return len(t.turns) == 0
	})
}

// passOnStale moves the small batches that span treasuries, and have waited through an outage, to the front of their key's
// lane for backlogs. New work would otherwise find its own lane full of them.
func (ls *lanes) passOnStale(now time.Time, after time.Duration) {
	spanning := ls.byTreasury[request.All]
	if spanning == nil {
		return
	}
	for _, l := range spanning.turns {
		n := 0
		for !l.share.Bulk && !l.share.Decides && n < len(l.fresh) && l.fresh[n].waited(now) >= after {
			n++
		}
		if n == 0 {
			continue
		}
		share := l.share
		share.Bulk = true
		bulk := ls.laneOf(share)
		for _, c := range l.fresh[:n] {
			c.share = share
			ls.count(l, -len(c.batch.Items))
			ls.count(bulk, len(c.batch.Items))
		}
		bulk.fresh, l.fresh = slices.Concat(l.fresh[:n], bulk.fresh), slices.Delete(l.fresh, 0, n)
	}
}

func (c *call) waited(now time.Time) time.Duration { return callLife - c.deadline.Sub(now) }

// take returns the batches for one block: up to one full batch's worth of requests. On average, floods have so many of those.
func (ls *lanes) take(now time.Time, memory time.Duration, allowance func(access.Share) grant, floods int) (taken []*call) {
	ls.passOnStale(now, 2*memory)
	ls.renew(now, memory, allowance)
	ls.floodCredit = min(ls.floodCredit, 0) + floods
	requests, size := 0, 0
	allowed := func(l *lane) bool {
		c := ls.peek(l)
		return c != nil && l.allows(now, len(c.batch.Items))
	}
	fits := func(l *lane) bool {
		c := ls.peek(l)
		return allowed(l) && (ls.floodCredit > 0 || !c.floods()) && requests+len(c.batch.Items) <= treasury.MaxRequests && size+len(c.batch.Body) <= request.MaxBody
	}
	waiting, passed := ls.turns, make([]*treasuryLanes, 0, len(ls.turns))
	for ; len(waiting) > 0 && len(taken) < treasury.MaxBatches; waiting = waiting[1:] {
		t := waiting[0]
		i := slices.IndexFunc(t.turns, fits)
		// If the lane whose turn it is finds no space, its treasury keeps its place though another lane is served.
		// A full batch fits only at the start of a block, and would never get there otherwise.
		if !t.placed && (i < 0 || slices.ContainsFunc(t.turns[:i], allowed)) {
			t.placed, passed = true, append(passed, t)
		}
		if i < 0 {
			continue
		}
		l := t.turns[i]
		c := ls.peek(l)
		ls.pop(l)
		if c.floods() {
			ls.floodCredit -= len(c.batch.Items)
		}
		l.served.Add(now, memory, len(c.batch.Items))
		c.tried, l.passed, taken = true, time.Time{}, append(taken, c)
		requests, size, l.credit = requests+len(c.batch.Items), size+len(c.batch.Body), l.credit-len(c.batch.Items)
		t.turns, waiting = append(slices.Delete(t.turns, i, i+1), l), append(waiting, t)
	}
	waiting = slices.DeleteFunc(waiting, func(t *treasuryLanes) bool { return t.placed })
	for _, t := range passed {
		t.placed = false
	}
	ls.turns = passed
	ls.turns = append(ls.turns, waiting...)
	return taken
}
