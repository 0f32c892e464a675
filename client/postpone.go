package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
)

// The group may answer a withdrawal with "not now": payouts are paused, or a refusal awaits news of
// the ledger. Such calls leave their batch, so that they hold up no others. However many there are,
// one batch of them is tried at a time, and the rest follow once all of that one gets through.
const (
	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second
	reasonLife = 2 * time.Second // into a resend that has no answer
)

// postpone sets a call aside, for a reason that enough signers gave. The caller holds the lock.
func (b *book) postpone(c *call, reason *Error) {
	c.reason, c.resentAt = reason, time.Time{}
	b.postponed = append(b.postponed, c)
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
		for wait := firstRetry; sleep.For(c.ctx, wait); wait = min(2*wait, lastRetry) {
			b := c.takePostponed(size)
			if b == nil {
				break
			}
			b.deliver(anySigner)
			if b.settled > 0 && b.postponed == 0 {
				c.book.resume()
			}
		}
	}
}

// takePostponed returns a batch of postponed calls, or nil if there are none. It takes them from
// anywhere, because the oldest may be about to give up, or stuck for a reason of their own.
func (c *Client) takePostponed(size int) *batch {
	book := c.book
	book.mu.Lock()
	defer book.mu.Unlock()
	book.postponed = slices.DeleteFunc(book.postponed, func(call *call) bool { return call.done })
	if len(book.postponed) == 0 {
		return nil
	}
	b := &batch{c: c, anchors: book.anchors}
	size = min(size, len(book.postponed))
	first := rand.IntN(len(book.postponed) - size + 1)
	for _, call := range book.postponed[first : first+size] {
		b.add(call)
		call.resentAt = time.Now()
	}
	book.postponed = slices.Delete(book.postponed, first, first+size)
	return b
}

func (b *book) resume() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for _, c := range b.postponed {
		c.reason = nil // others have got through
		c.batcher.push(now, c)
	}
	b.postponed = nil
}
