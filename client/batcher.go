package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/base/sleep"
)

const (
	anySigner = -1

	// With the longest id and address, this many withdrawals still fit in request.MaxBody.
	maxBatch = 500

	// window bounds a batcher's withdrawals that are sent and not yet acknowledged. A batch counts
	// as no less than a floor, which bounds the batches too: to 384, or 3,072 if unbatched.
	window         = 49152
	batchedFloor   = 128
	unbatchedFloor = 16
)

// batcher gathers the calls for one destination into batches.
type batcher struct {
	signer int   // or anySigner
	shared bool  // its batches span treasuries
	lane   bool  // it serves one treasury that was taken out of those
	owner  *flow // of a lane; guarded by the book's lock
	filled chan struct{}
	queue  []*call // guarded by the book's lock
	pushed int     // likewise; since the pace was last worked out
	gauge  gauge   // likewise
	line   line
	kind   kind

	// For backlog.go.
	backlog *batcher  // only the shared batcher has one
	thinned time.Time // guarded by the book's lock
	stock   *stock    // only the backlog's batcher has one

	unanswered int // calls in its queue and its batches; guarded by the book's lock
}

func (c *Client) startBatcher(l *batcher, size int) *batcher {
	l.filled, l.line.emptied = make(chan struct{}, 1), make(chan struct{}, 1)
	c.workers.Go(func() { c.runBatcher(c.ctx, l, size) })
	return l
}

func (l *batcher) push(now time.Time, c *call) {
	c.queuedAt = now
	c.await(true)
	l.pushed++
	if l.stock != nil {
		l.stock.add(c)
	} else {
		l.queue = append(l.queue, c)
	}
	if l.queued() == 1 {
		wake(l.filled)
	}
}

// pushFront puts calls ahead of the queue. They take over its age, which shows whether it is backed up.
func (l *batcher) pushFront(now time.Time, calls []*call) {
	if len(calls) == 0 {
		return
	}
	if len(l.queue) > 0 {
		now = l.queue[0].queuedAt
	}
	for _, c := range calls {
		c.queuedAt = now
		c.await(true)
	}
	l.pushed += len(calls)
	l.queue = slices.Insert(l.queue, 0, calls...)
	wake(l.filled)
}

// runBatcher sends what is queued at once, and then lets the next batch gather for a moment.
func (c *Client) runBatcher(ctx context.Context, l *batcher, size int) {
	floor := batchedFloor
	if size == 1 {
		floor = unbatchedFloor
	}
	room := semaphore.NewWeighted(window)
	var p pace
	var open atomic.Int64 // batches
	for {
		// Room for a full batch comes first, so that calls gather while the window is shut.
		reserved := int64(max(size, floor))
		if room.Acquire(ctx, reserved) != nil || !l.line.awaitEmpty(ctx, func() time.Duration { return c.headStart(l, size) }) {
			return
		}
		b, arrivals := c.take(ctx, l, size)
		if b == nil {
			return
		}
		n := len(b.calls)
		b.place = place{room, reserved, int64(floor)}
		b.place.shrink(n)
		if l.signer == anySigner {
			l.line.issue(&b.ticket, n)
		}
		crowded := spacing(open.Add(1))
		go func() {
			defer open.Add(-1)
			defer b.place.leave()
			defer b.ticket.wait(false)
			b.deliver(l.signer)
		}()
		answerTime := c.router.usualDelay()
		linger := max(p.linger(arrivals, time.Now(), answerTime), crowded)
		if l.lane { // in a slow group many treasuries have lanes, and small batches would slow it further
			linger = max(linger, min(answerTime/4, laneFor/4))
		}
		if n < size {
			sleep.For(ctx, linger)
		}
	}
}

// spacing is the least gap after a batch, while so many are open. Small batches to a distant group would otherwise fill
// the window as soon as its answers slow down, and then nothing would leave until those came.
func spacing(open int64) time.Duration {
	const half = window / batchedFloor / 2
	return time.Duration(min(open-half, half)) * 200 * time.Microsecond
}

// headStart is how long the last batch to leave is given to come back, while signers turn batches away. Beside a
// new one it could lose the race for their room again and again. Batches still leave at twice the group's rate.
func (c *Client) headStart(l *batcher, size int) time.Duration {
	if !c.router.wasFull(&l.kind, gaugeSpan) {
		return 0
	}
	c.book.mu.Lock()
	defer c.book.mu.Unlock()
	takes, _ := l.gauge.timeFor(size)
	return min(takes/2, pollEvery)
}

// place is what one batch holds of its batcher's window.
type place struct {
	window      *semaphore.Weighted // nil for a batch outside the batchers
	held, floor int64
}

// shrink gives back what so many open calls don't need. A repeated id can take several more answers,
// and must not keep a whole batch's room meanwhile.
func (p *place) shrink(calls int) { p.keep(max(int64(calls), p.floor)) }

func (p *place) leave() { p.keep(0) }

func (p *place) keep(n int64) {
	if n < p.held {
		p.window.Release(p.held - n)
		p.held = n
	}
}

// take waits for calls, and returns the oldest as a batch, with the number that arrived since the
// last one. The batch is nil once ctx ends.
func (c *Client) take(ctx context.Context, l *batcher, size int) (*batch, int) {
	b := &batch{c: c, kind: &l.kind}
	for {
		now := time.Now()
		c.book.mu.Lock()
		l.thin(now)
		if l.stock != nil {
			l.queue = l.stock.refill(now, l.queue, size)
		}
		for len(l.queue) > 0 {
			n := together(l.queue)
			if len(b.calls) > 0 && len(b.calls)+n > size {
				break
			}
			for _, next := range l.queue[:n] {
				if next.open() && c.book.worthSending(now, next, 0) {
					b.add(next)
				}
			}
			clear(l.queue[:n])
			l.queue = l.queue[n:]
		}
		arrivals := l.pushed
		l.pushed, b.anchors = 0, c.book.anchors
		more := l.queued() > 0
		c.book.mu.Unlock()
		if len(b.calls) > 0 {
			return b, arrivals
		} else if more { // all that came from the stock had ended
			continue
		}
		select {
		case <-l.filled:
		case <-ctx.Done():
			return nil, 0
		}
	}
}

// pace sets the gap between batches from the recent rate. Each batch costs every signer a
// signature check, and one signer an HTTP call, so the busier they are, the longer it pays to
// gather: 1 ms when quiet, 3 ms at 2,000 withdrawals a second, and 10 ms from 9,000.
//
// A group that answers quickly has CPU to spare, and short rounds. Then the gap is about half a round.
type pace struct {
	rate float64 // withdrawals a second
	at   time.Time
}

func (p *pace) linger(arrivals int, now time.Time, answerTime time.Duration) time.Duration {
	const memory = 0.1 // seconds
	p.rate = (p.rate*memory + float64(arrivals)) / (memory + now.Sub(p.at).Seconds())
	p.at = now
	return min(time.Millisecond+time.Duration(p.rate*1000), max(answerTime/8, time.Millisecond), 10*time.Millisecond)
}
