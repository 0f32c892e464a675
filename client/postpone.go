package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
)

// The group may answer a withdrawal with "not now": payouts are paused, or a refusal awaits news of
// the ledger. Such calls leave their batch, so that they hold up no others. However many a treasury has,
// one sample of them is tried at a time, and the rest follow once all of that gets through.
const (
	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second
	reasonLife = 2 * time.Second // into a resend that has no answer
)

// postpone sets a call aside, for a reason that enough signers gave. The caller holds the lock.
func (b *book) postpone(c *call, reason *Error) {
	c.reason, c.resentAt = reason, time.Time{}
	c.await(false)
	if c.postponed != nil {
		b.post(notice{call: c, instead: c.postponed})
		c.postponed = nil
	}
	f := c.flow
	if _, already := b.postponing[f]; !already {
		b.postponing[f], f.backoff, f.retryAt = struct{}{}, firstRetry, time.Time{}
	}
	f.postponed = append(f.postponed, c)
	wake(b.postponement)
}

// standingReason returns why c is postponed, or nil. A resend may have been admitted. But one is often
// on its way in a lasting pause too, so the reason stands, with that doubt, until the answer is overdue.
func (c *call) standingReason() *Error {
	switch {
	case c.reason == nil || c.resentAt.IsZero():
		return c.reason
	case time.Since(c.resentAt) > reasonLife:
		return nil
	}
	return request.Errorf(c.reason.Code, "", "%s; it has been sent again since that answer, so the outcome is unknown", c.reason.Message)
}

func (c *Client) retryPostponed(size int) {
	for {
		select {
		case <-c.book.postponement:
		case <-c.ctx.Done():
			return
		}
		for more := true; more && sleep.For(c.ctx, firstRetry); {
			var due []*batch
			due, more = c.takePostponed(size)
			for _, b := range due {
				c.workers.Go(func() {
					sample := b.calls
					b.deliver(anySigner)
					c.book.endRetry(sample)
				})
			}
		}
	}
}

// takePostponed returns batches with a sample from each treasury that is due, and whether any calls are postponed.
func (c *Client) takePostponed(size int) (batches []*batch, more bool) {
	book, now := c.book, time.Now()
	book.mu.Lock()
	defer book.mu.Unlock()
	due := book.dueFlows(now)
	for _, f := range due {
		sample := f.sample(max(size/len(due), 1))
		if len(batches) == 0 || len(batches[len(batches)-1].calls)+len(sample) > size {
			batches = append(batches, &batch{c: c, kind: &c.anyBatcher.kind, anchors: book.anchors})
		}
		for _, call := range sample {
			batches[len(batches)-1].add(call)
			call.resentAt = now
		}
		f.retrying = true
	}
	return batches, len(book.postponing) > 0
}

func (b *book) dueFlows(now time.Time) (due []*flow) {
	for f := range b.postponing {
		if f.retrying || now.Before(f.retryAt) {
			continue
		}
		if f.postponed = slices.DeleteFunc(f.postponed, func(c *call) bool { return c.done }); len(f.postponed) == 0 {
			delete(b.postponing, f)
		} else {
			due = append(due, f)
		}
	}
	return due
}

// sample takes postponed calls from anywhere, because the oldest may be about to give up, or stuck for a
// reason of their own.
func (f *flow) sample(size int) []*call {
	size = min(size, len(f.postponed))
	first := rand.IntN(len(f.postponed) - size + 1)
	for first > 0 && f.postponed[first].goesWith(f.postponed[first-1]) {
		first--
	}
	end := first + together(f.postponed[first:])
	for end < len(f.postponed) && end+together(f.postponed[end:]) <= first+size {
		end += together(f.postponed[end:])
	}
	sample := slices.Clone(f.postponed[first:end])
	f.postponed = slices.Delete(f.postponed, first, end)
	return sample
}

// endRetry resumes each treasury whose sample got through, and has the others wait longer.
func (b *book) endRetry(sample []*call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, again := time.Now(), map[*flow]bool{}
	for _, c := range sample {
		again[c.flow] = again[c.flow] || c.resentAt.IsZero()
	}
	for f := range again {
		f.retrying, f.backoff = false, min(2*f.backoff, lastRetry)
		f.retryAt = now.Add(f.backoff - firstRetry) // the next look comes up to firstRetry after that
	}
	for _, c := range sample {
		if c.settled && !again[c.flow] {
			b.resume(c.flow, now)
		}
	}
}

func (b *book) resume(f *flow, now time.Time) {
	for _, c := range f.postponed {
		if c.reason = nil; !c.done { // others have got through
			b.route(c, now)
			c.batcher.push(now, c)
		}
	}
	f.postponed = nil
	delete(b.postponing, f)
}
