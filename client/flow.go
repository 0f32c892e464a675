package client

import (
	"slices"
	"time"
)

// Treasuries share batches, since each batch costs every signer a signature check. But a signer queues or turns
// away a whole batch, and a batcher is first come, first served. So a treasury that could hold up others gets a
// lane: a batcher of its own, with its own queue, window and room at each signer. That is one with a batch's worth
// of calls unanswered, or one that a signer has lately said is over its share.
//
// Each lane keeps offering its batch to signers that are full, and they must read it to turn it away. In a long overload
// hundreds of treasuries would qualify, and that would take the signers' cores. So lanes are few, and the rest join the backlog.
const (
	maxLanes = 16
	laneFor  = time.Second // after a signer said so
	// maxEvictions bounds the treasuries that one batch sends to their lanes. A signer that is full for everyone
	// names one after another.
	maxEvictions = 2
)

// ref names one of the client's requests in its group.
type ref struct {
	treasury uint32
	id       string
}

// flow is one treasury's part of the book. It exists only while the treasury has calls pending.
type flow struct {
	pending    int
	unanswered int
	behind     int // those of them that are the backlog's
	evictedAt  time.Time
	stocked    []*call // see [stock]

	// For postpone.go.
	postponed []*call
	retryAt   time.Time
	backoff   time.Duration
	retrying  bool
}

// enter returns a treasury's flow, with one more call pending. The caller holds the lock, as for all below.
func (b *book) enter(treasury uint32) *flow {
	f := b.flows[treasury]
	if f == nil {
		f = new(flow)
		b.flows[treasury] = f
	}
	b.pending++
	f.pending++
	return f
}

// exit undoes enter.
func (b *book) exit(c *call) {
	b.pending--
	if c.flow.pending--; c.flow.pending > 0 {
		return
	}
	delete(b.flows, c.treasury)
	delete(b.postponing, c.flow)
}

// full reports whether a treasury may have no more calls pending. None may hold more than is left free of twice
// the limit, so floods leave room for the others.
func (b *book) full(treasury uint32) bool {
	own := 0
	if f := b.flows[treasury]; f != nil {
		own = f.pending
	}
	return own+b.polling[treasury] >= b.maxPending || (own+b.pending)/2 >= b.maxPending
}

// route moves a call that is bound for shared batches to its treasury's lane, if that needs one now, or else behind
// its treasury's backlog, if that has one.
func (b *book) route(c *call, now time.Time) {
	if e := c.elder; e != nil && e.awaited && e.batch == nil { // it is queued, and the two must leave in one batch
		c.batcher = e.batcher
		return
	}
	f := b.flows[c.treasury]
	if f == nil || !c.batcher.shared {
		return
	}
	heavy := f.unanswered >= maxBatch || now.Sub(f.evictedAt) <= laneFor
	if heavy {
		if lane := b.laneOf(f); lane != nil {
			c.batcher = lane
			return
		}
	}
	if c.batcher.backlog != nil && (heavy || f.follows(c.batcher.longBacklog())) {
		c.batcher = c.batcher.backlog
	}
}

// follows reports whether a treasury's further calls go to the backlog. They do until its calls there are answered, but only while
// others wait there too. A busy treasury always has some unanswered, and would never leave.
func (f *flow) follows(longBacklog bool) bool {
	return len(f.stocked) > 0 || f.behind > 0 && longBacklog
}

// laneOf returns a treasury's lane, or gives it one that is empty. It returns nil if all are in use.
func (b *book) laneOf(f *flow) *batcher {
	i := slices.IndexFunc(b.lanes, func(l *batcher) bool { return l.owner == f })
	if i < 0 {
		i = slices.IndexFunc(b.lanes, func(l *batcher) bool { return l.unanswered == 0 })
	}
	if i < 0 {
		if i = len(b.lanes); i == maxLanes {
			return nil
		}
		b.lanes = append(b.lanes, b.startLane())
	}
	b.lanes[i].owner = f
	return b.lanes[i]
}

// await counts a call among the unanswered ones of its batcher and its treasury, or ends that.
func (c *call) await(awaited bool) {
	if c.awaited == awaited {
		return
	}
	step := -1
	if c.awaited = awaited; awaited {
		step = 1
	}
	c.batcher.unanswered += step
	c.flow.unanswered += step
	if c.batcher.stock != nil {
		c.flow.behind += step
	}
}

// evict takes the calls of a treasury that is over its share out of a shared batch, and reports whether there
// were any. The rest can then be sent again at once. The backlog keeps those that get no lane. It takes the lock itself.
func (b *batch) evict(treasury uint32) (evicted bool) {
	book, now := b.c.book, time.Now()
	book.mu.Lock()
	defer book.mu.Unlock()
	if b.evictions++; b.evictions > maxEvictions {
		return false
	}
	for _, c := range b.calls {
		if c.treasury == treasury && b.holds(c) && c.batcher.shared && (c.batcher.backlog != nil || book.laneOf(c.flow) != nil) {
			c.await(false)
			c.batch, c.ballot, c.flow.evictedAt, evicted = nil, nil, now, true
			book.route(c, now)
			c.batcher.push(now, c)
		}
	}
	return evicted
}
