package api

import (
	"sync"
	"time"

	"quorate/internal/core/request"
)

// Limits on concurrency, for each group. A call weighs callWeight, its body and its results.
const (
	callWeight     = 16 << 10
	submissionRoom = 8192 * callWeight
	readRoom       = 4096 * callWeight
	streamRoom     = 256 * callWeight

	sureShare = 4 * callWeight // a holder with less than this is never refused
)

var errNoRoom = &request.Error{
	Code:       request.CodeOverloaded,
	Message:    "this signer has too many such calls in progress",
	RetryAfter: 100 * time.Millisecond,
}

// room bounds the calls of one kind that are in progress, and shares them among their holders: the
// requesters and the operators.
//
// Nobody may hold more than is left free. So one holder alone gets half, any number of floods
// settle at equal shares, and there is always room for a newcomer.
type room struct {
	size int64

	mu   sync.Mutex
	used int64
	held map[string]int64
}

func (r *room) fits(holder string, weight int64) bool {
	held := r.held[holder]
	return held < sureShare || held+weight <= r.size-r.used-weight
}

// admits reports whether take would succeed now.
func (r *room) admits(holder string, weight int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fits(holder, weight)
}

func (r *room) take(holder string, weight int64) bool { return r.exchange(holder, 0, weight) }

// exchange gives back what a call has, and takes a new weight. If that doesn't fit, the call has nothing.
func (r *room) exchange(holder string, has, weight int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(holder, -has)
	if !r.fits(holder, weight) {
		return false
	}
	r.add(holder, weight)
	return true
}

func (r *room) release(holder string, weight int64) { r.exchange(holder, weight, 0) }

func (r *room) add(holder string, weight int64) {
	if r.held == nil {
		r.held = make(map[string]int64)
	}
	r.used += weight
	if r.held[holder] += weight; r.held[holder] == 0 {
		delete(r.held, holder)
	}
}

// enter takes room until the call ends, or refuses the call. The holder must have proved who it is,
// or a forger could use up its share.
func (c *call) enter(r *room, holder string) error {
	if !r.take(holder, c.weight()) {
		return errNoRoom
	}
	c.room, c.holder, c.taken = r, holder, c.weight()
	return nil
}

// expect takes room for the results too, before they are read. A small call can ask for a large answer, and
// then be slow to take it.
func (c *call) expect(results int) error {
	has := c.taken
	if c.taken += int64(results) * resultSize; !c.room.exchange(c.holder, has, c.taken) {
		c.room = nil
		return errNoRoom
	}
	return nil
}

func (c *call) weight() int64 {
	body := c.r.ContentLength
	if body < 0 {
		body = request.MaxBody
	}
	return callWeight + int64(len(c.r.URL.RawQuery)) + body
}

func (c *call) leave() {
	if c.room != nil {
		c.room.release(c.holder, c.taken)
	}
}
