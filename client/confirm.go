package client

import (
	"container/list"
	"slices"
	"time"

	"quorate/internal/core/request"
)

// No confirmation may be missed, and three things see to that.
//
// The stream starts at an anchor, a ledger position that the group reported as present, and carries every
// later confirmation. A call is in the book before it is sent, so its confirmation may beat its
// acknowledgement.
//
// A call whose confirmation could have come before the anchor, or before the call itself, is in
// doubt. One look-up ends the doubt: either it shows the confirmation, or that is still to come.
//
// Against liars, calls that take unusually long are looked up too, a few at a time.

const (
	sweepEvery  = 250 * time.Millisecond
	overdueSize = 64 // overdue calls of each kind in a look-up
	// longestTrust bounds the wait for the stream, however long an outage has made the usual one.
	longestTrust = 5 * time.Second
)

// miss is a confirmation that a look-up found before the stream brought it.
type miss struct {
	ref
	at time.Time
}

func (c *Client) startConfirming() {
	c.confirming.Do(func() {
		c.workers.Go(c.followConfirmations)
		c.workers.Go(c.sweep)
	})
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

// confirm ends the calls that the stream has proved paid. Those that it only says are paid get looked up.
func (b *book) confirm(words []word) {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range words {
		w := &words[i]
		w.retry = false
		if w.ref() == b.missed.ref {
			b.missed = miss{}
		}
		// Backwards, because finish takes the call out of the list.
		for _, c := range slices.Backward(b.byID[w.ref()]) {
			if !w.proved {
				c.rumoured = true
				b.addDoubt(c)
				continue
			}
			if w.conflicts(c.Withdrawal) {
				b.addDoubt(c) // it is a conflict, and if it was acknowledged, someone lied
				continue
			}
			if c.place != nil && c.status != Pending { // a review says nothing of the ledger
				b.usual += (now.Sub(c.ackedAt) - b.usual) / 64
			}
			b.finish(c, w.result(), nil)
		}
	}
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

func (b *book) takeDoubts() (calls []*call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.doubts) > 0 && len(calls) < maxBatch {
		c := b.doubts[0]
		b.doubts[0], b.doubts = nil, b.doubts[1:]
		if c.doubted = false; c.place != nil {
			calls = append(calls, c)
		}
	}
	if len(b.doubts) > 0 {
		wake(b.doubt)
	}
	return calls
}

// takeOverdue takes calls in turn. Behind a slow ledger a turn is long, so it also takes the oldest:
// one whose confirmation was withheld is soon among those.
func (b *book) takeOverdue() (calls []*call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for _, order := range []*list.List{&b.acked, &b.byAge} {
		e := order.Front()
		for range min(overdueSize, order.Len()) {
			c := e.Value.(*call)
			if e = e.Next(); now.After(c.checked) && now.Sub(c.checked) >= b.trust(c) {
				c.checked = now
				b.acked.MoveToBack(c.place)
				calls = append(calls, c)
			}
		}
	}
	return calls
}

// trust is how long a call is left to the stream. One that ran out of time first would never show a liar up.
func (b *book) trust(c *call) time.Duration {
	wait := min(2*b.usual+time.Second, b.longestTrust)
	if !c.deadline.IsZero() {
		wait = min(wait, c.deadline.Sub(c.ackedAt)/2)
	}
	return wait
}

// confirmationTime is what a new call can expect. The usual wait may be an outage's, which is over unless
// some call has waited so long now.
func (b *book) confirmationTime(now time.Time) time.Duration {
	if b.acked.Len() == 0 {
		return 0
	}
	return min(b.usual, now.Sub(b.acked.Front().Value.(*call).ackedAt))
}

// check looks calls up, and reports whether any had stopped waiting.
func (c *Client) check(calls []*call, overdue bool) (surprised bool) {
	if len(calls) == 0 {
		return false
	}
	ids := make([]ref, len(calls))
	for i, call := range calls {
		ids[i] = call.ref()
	}
	words, err := c.lookUp(c.ctx, ids, Unknown)
	b := c.book
	b.mu.Lock()
	defer b.mu.Unlock()
	var contradicted []*call
	for i, call := range calls {
		switch {
		case call.place == nil:
			continue
		case err != nil:
			b.abandon(call, cannotFollow(err))
		case words[i].unreadable():
			b.abandon(call, cannotFollow(words[i].objection))
		case words[i].follows(Pending) && !words[i].conflicts(call.Withdrawal):
			b.settle(call, words[i].result(), time.Now())
		case !words[i].accepts(call.Withdrawal):
			b.unlist(call)
			contradicted = append(contradicted, call)
		case words[i].status == Confirmed:
			if overdue && b.missed.id == "" {
				b.missed = miss{call.ref(), time.Now()}
			}
			b.finish(call, words[i].result(), nil)
		default:
			continue
		}
		surprised = true
	}
	c.retract(contradicted)
	return surprised
}

// retract sends calls again whose acknowledgement the group contradicts. They have had their wait, and
// might not have time for another, so they go first. The caller holds the lock.
func (c *Client) retract(calls []*call) {
	c.resent.Add(uint64(len(calls)))
	again := map[*batcher][]*call{}
	for _, call := range calls {
		if call.batcher.signer == anySigner {
			again[call.batcher] = append(again[call.batcher], call)
			continue
		}
		c.book.abandon(call, request.Errorf(CodeUnavailable, "", "signer %s acknowledged the withdrawal, and others contradict it", c.signers()[call.batcher.signer].name))
	}
	for l, calls := range again {
		l.pushFront(time.Now(), calls)
	}
}
