package replica

import (
	"slices"
	"time"

	"quorate/internal/base/fading"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// lanes queues batches by requester. Requesters take turns at each block, and share.go says how much
// each may put in.
type lanes struct {
	all    []*lane // those that have waited longest for a turn first
	queued int     // requests
}

type lane struct {
	requester string
	// Batches that have been in a block come first, so that second looks get through a flood.
	again, fresh []*call
	queued       int // requests
	// credit is how many requests it may still add. A batch can't be split, so it goes if there is any
	// credit, and later blocks pay off the debt.
	credit int

	served     fading.Count // requests
	turnedAway fading.Count // calls
}

// A call that is turned away is told to stay away for these two, and for half of what its lane's front has
// waited. So the lane doesn't run dry meanwhile, and however many wait, refusing them takes little of a core.
const (
	leastRetry   = 20 * time.Millisecond
	retryPerCall = 5 * time.Millisecond // that was turned away in the last second
)

// turnAway returns when a call that found the lane full should come again.
func (l *lane) turnAway(now time.Time) time.Duration {
	waited := callLife - (*l.front())[0].deadline.Sub(now)
	return min(leastRetry+waited/2+retryPerCall*time.Duration(l.turnedAway.Add(now, time.Second, 1)), callLife)
}

func (ls *lanes) find(requester string) *lane {
	if i := slices.IndexFunc(ls.all, func(l *lane) bool { return l.requester == requester }); i >= 0 {
		return ls.all[i]
	}
	return nil
}

func (ls *lanes) add(c *call) {
	l := ls.find(c.requester)
	if l == nil {
		l = &lane{requester: c.requester}
		ls.all = append(ls.all, l)
	}
	if c.tried {
		l.again = append(l.again, c)
	} else {
		l.fresh = append(l.fresh, c)
	}
	c.queued = true
	l.queued += len(c.batch.Items)
	ls.queued += len(c.batch.Items)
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
	l.queued -= len(c.batch.Items)
	ls.queued -= len(c.batch.Items)
}

// peek drops the batches at a lane's front that nobody waits for, and returns the next, or nil.
func (ls *lanes) peek(l *lane) *call {
	for ; len(*l.front()) > 0; ls.pop(l) {
		if c := (*l.front())[0]; !c.finished() {
			return c
		}
	}
	return nil
}

// any reports whether a batch is waiting whose requester is allowed anything.
func (ls *lanes) any(allowance func(requester string) int) bool {
	return slices.ContainsFunc(ls.all, func(l *lane) bool { return ls.peek(l) != nil && allowance(l.requester) > 0 })
}

// take returns the batches for one block: up to one full batch's worth of requests.
func (ls *lanes) take(now time.Time, memory time.Duration, allowance func(requester string) int) (taken []*call) {
	for _, l := range ls.all {
		l.credit = min(l.credit, 0) + allowance(l.requester)
		l.served.Add(now, memory, 0)
	}
	ls.all = slices.DeleteFunc(ls.all, func(l *lane) bool { return ls.peek(l) == nil && l.credit >= 0 && l.served.Sum() == 0 })
	requests, size := 0, 0
	for i := 0; i < len(ls.all) && len(taken) < treasury.MaxBatches; {
		l := ls.all[i]
		c := ls.peek(l)
		if c == nil || l.credit <= 0 || requests+len(c.batch.Items) > treasury.MaxRequests || size+len(c.batch.Body) > request.MaxBody {
			i++
			continue
		}
		ls.pop(l)
		l.served.Add(now, memory, len(c.batch.Items))
		c.tried, taken = true, append(taken, c)
		requests, size, l.credit = requests+len(c.batch.Items), size+len(c.batch.Body), l.credit-len(c.batch.Items)
		ls.all = append(slices.Delete(ls.all, i, i+1), l)
	}
	return taken
}
