package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/request"
	"quorate/internal/sleep"
)

// No confirmation may be missed, and three things see to that.
//
// The stream starts at an anchor, a cursor that the group reported as present, and carries every
// later confirmation. A call is in the book before it is sent, so an event may beat its
// acknowledgement.
//
// A call whose confirmation could have come before the anchor, or before the call itself, is in
// doubt. One look-up ends the doubt: either it shows the confirmation, or that is still to come.
//
// Against liars, calls that take unusually long are looked up too, a few at a time.

const (
	guardEvery  = 250 * time.Millisecond
	sweepEvery  = 250 * time.Millisecond
	overdueSize = 64 // overdue calls in a look-up
	missLimit   = 2 * time.Second
)

var (
	errLagging  = errors.New("its event stream lags")
	errWithheld = errors.New("its event stream left out a confirmation")
)

// miss is a confirmation that a look-up found before the stream brought it.
type miss struct {
	id string
	at time.Time
}

func (c *Client) startConfirming() {
	c.confirming.Do(func() {
		c.workers.Go(c.followConfirmations)
		c.workers.Go(c.sweep)
	})
}

// followConfirmations keeps the stream going, and anchors it afresh when its cursor is no good.
func (c *Client) followConfirmations() {
	for ok := true; ok; ok = sleep.For(c.ctx, defaultRest) {
		present, err := c.Balance(c.ctx)
		if err != nil {
			sleep.For(c.ctx, askAgain) // the key is refused, which the batches report
			continue
		}
		s := &stream{c: c, filter: Filter{Statuses: []Status{Confirmed}}, each: c.book.confirm}
		s.guard = func(ctx context.Context, signer int) error { return c.guard(ctx, signer, s) }
		s.cursor.Store(present.Cursor)
		c.book.anchor()
		_ = s.follow(c.ctx)
	}
}

// guard gives up on a signer whose stream is alive but behind, by the word of another.
func (c *Client) guard(ctx context.Context, signer int, s *stream) error {
	var witnessed uint64
	began := time.Now()
	for sleep.For(ctx, guardEvery) {
		waiting, missed := c.book.watch()
		if missed.id != "" && min(time.Since(missed.at), time.Since(began)) > missLimit {
			if began.Before(missed.at) {
				c.router.shun(signer)
			}
			return stopped{errWithheld} // the cursor may be a lie too
		}
		if s.cursor.Load() < witnessed || c.router.slow(signer) {
			return errLagging
		}
		if waiting {
			present, _ := read[Balance](ctx, c, signerSet(0).with(signer), message{path: "balance"})
			witnessed = present.Cursor
		}
	}
	return nil
}

func (b *book) watch() (waiting bool, missed miss) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.acked.Len() > 0, b.missed
}

func (b *book) anchor() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.anchors++; b.anchors == 1 {
		close(b.anchored)
	}
	b.missed = miss{}
	for e := b.acked.Front(); e != nil; e = e.Next() {
		b.addDoubt(e.Value.(*call))
	}
}

// addDoubt has a call looked up soon, if it waits for a confirmation. The caller holds the lock.
func (b *book) addDoubt(c *call) {
	if c.place != nil && !c.doubted {
		c.doubted = true
		b.doubts = append(b.doubts, c)
		wake(b.doubt)
	}
}

func (b *book) confirm(run []Event) error {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range run {
		r := e.Request
		if r == nil || r.Status != Confirmed {
			continue
		}
		if r.ID == b.missed.id {
			b.missed = miss{}
		}
		// Backwards, because finish takes the call out of the list.
		for _, c := range slices.Backward(b.byID[r.ID]) {
			if !c.accepted(r) {
				b.addDoubt(c) // it is a conflict, and if it was acknowledged, someone lied
				continue
			}
			if c.place != nil {
				b.usual += (now.Sub(c.ackedAt) - b.usual) / 64
			}
			b.finish(c, *r, nil)
		}
	}
	return nil
}

// sweep looks up calls that are in doubt or overdue.
func (c *Client) sweep() {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-c.book.doubt:
		case <-ticker.C:
			for c.check(c.book.takeOverdue(), true) { // where there was one surprise, there are more
			}
		case <-c.ctx.Done():
			return
		}
		c.check(c.book.takeDoubts(), false)
	}
}

// suspects is some acknowledged calls, and the signer that acknowledged the first.
type suspects struct {
	calls []*call
	acker int
}

func (s *suspects) add(c *call) {
	if s.calls = append(s.calls, c); len(s.calls) == 1 {
		s.acker = c.acker
	}
}

func (b *book) takeDoubts() (s suspects) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.doubts) > 0 && len(s.calls) < maxBatch {
		c := b.doubts[0]
		b.doubts[0], b.doubts = nil, b.doubts[1:]
		if c.doubted = false; c.place != nil {
			s.add(c)
		}
	}
	if len(b.doubts) > 0 {
		wake(b.doubt)
	}
	return s
}

func (b *book) takeOverdue() (s suspects) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for e := b.acked.Front(); e != nil && len(s.calls) < overdueSize; e = b.acked.Front() {
		c := e.Value.(*call)
		if now.Sub(c.checked) < 2*b.usual+time.Second {
			break
		}
		c.checked = now
		b.acked.MoveToBack(e)
		s.add(c)
	}
	return s
}

// check looks calls up, and reports whether any had stopped waiting.
func (c *Client) check(s suspects, overdue bool) (surprised bool) {
	if len(s.calls) == 0 {
		return false
	}
	ids := make([]string, len(s.calls))
	for i, call := range s.calls {
		ids[i] = call.ID
	}
	results, err := c.lookUp(c.ctx, ids, Unknown, signerSet(0).with(s.acker))
	b := c.book
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, call := range s.calls {
		switch {
		case call.place == nil:
			continue
		case err != nil:
			b.abandon(call, cannotFollow(err))
		case !call.accepted(&results[i]):
			c.retract(call)
		case results[i].Status == Confirmed:
			if overdue && b.missed.id == "" {
				b.missed = miss{call.ID, time.Now()}
			}
			b.finish(call, results[i], nil)
		default:
			continue
		}
		surprised = true
	}
	return surprised
}

// retract takes back an acknowledgement that another signer contradicts. The caller holds the lock.
func (c *Client) retract(call *call) {
	c.resent.Add(1)
	c.router.shun(call.acker)
	c.book.unlist(call)
	if call.lane == c.anyLane {
		call.lane.push(call)
		return
	}
	c.book.abandon(call, request.Errorf(CodeUnavailable, "", "signer %s acknowledged the withdrawal, and another contradicts it", c.signers[call.acker].name))
}
