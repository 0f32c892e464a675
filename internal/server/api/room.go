package api

import (
	"cmp"
	"sync"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/server/signer"
)

// Limits on concurrency, for each group. A call weighs callWeight, its body and its results.
const (
	callWeight     = 16 << 10
	submissionRoom = 8192 * callWeight
	readRoom       = 4096 * callWeight
	streamRoom     = 256 * callWeight

	sureShare = 4 * callWeight     // a holder with less than this is not refused,
	sureByKey = 16384 * callWeight // until its key has this much in all its treasuries,
	sureInAll = 2 * sureByKey      // or as much as all keys leave of this

	// A stream keeps its goroutines and buffers for hours, and they take a few times its weight.
	sureStreams = 8192 * callWeight
)

var errNoRoom = &request.Error{
	Code:       request.CodeOverloaded,
	Message:    "this signer has too many such calls in progress",
	RetryAfter: 100 * time.Millisecond,
}

// room bounds the calls of one kind that are in progress, and shares them among their holders: by
// treasury, and then by requester. Operators, and calls that span treasuries, count as one more treasury.
//
// Nobody may hold more than is left free. So one holder alone gets half, any number of floods
// settle at equal shares, and there is always room for a newcomer.
type room struct {
	size  int64
	sure  int64 // takes the place of sureInAll, unless it is 0
	first int64 // of each key, which only the number of listed keys bounds

	mu         sync.Mutex
	used       int64
	usedFirst  int64 // the part of that which is the keys' first
	byShare    tally[access.Share]
	byTreasury tally[uint32]
	byKey      tally[access.Key]
}

// holder is who takes room.
type holder struct {
	access.Share
	key access.Key
}

// refusal is the error for a holder that finds no room.
func (h holder) refusal() error {
	e := *errNoRoom
	if h.Treasury != request.All {
		e.Field, e.Treasury = "treasury", h.Treasury
	}
	return &e
}

// tally holds the weights that are not zero.
type tally[K comparable] map[K]int64

func (t *tally[K]) add(k K, weight int64) {
	if *t == nil {
		*t = tally[K]{}
	}
	if sum := (*t)[k] + weight; sum == 0 {
		delete(*t, k)
	} else {
		(*t)[k] = sum
	}
}

func (r *room) fits(h holder, weight int64) bool {
	own, free := r.byShare[h.Share], cmp.Or(r.sure, sureInAll)-r.used+r.usedFirst
	if own < sureShare && r.byKey[h.key] < max(free, r.first) {
		return true
	}
	return access.Held(own, r.byTreasury[h.Treasury])+weight <= r.size-r.used-weight
}

func (r *room) take(h holder, weight int64) bool { return r.exchange(h, 0, weight) }

// exchange gives back what a call has, and takes a new weight. If that doesn't fit, the call has nothing.
func (r *room) exchange(h holder, has, weight int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(h, -has)
	if !r.fits(h, weight) {
		return false
	}
	r.add(h, weight)
	return true
}

func (r *room) release(h holder, weight int64) { r.exchange(h, weight, 0) }

func (r *room) add(h holder, weight int64) {
	r.used += weight
	r.byShare.add(h.Share, weight)
	r.byTreasury.add(h.Treasury, weight)
	r.usedFirst += min(r.byKey[h.key]+weight, r.first) - min(r.byKey[h.key], r.first)
	r.byKey.add(h.key, weight)
}

// enter takes room until the call ends, or refuses the call. The holder must have proved who it is,
// or a forger could use up its share.
func (c *call) enter(r *room, h holder) error {
	if !r.take(h, c.weight()) {
		return h.refusal()
	}
	c.room, c.holder, c.taken = r, h, c.weight()
	c.r = c.r.WithContext(signer.WithCaller(c.r.Context(), replica.Caller{Key: h.key, Name: h.Requester}))
	return nil
}

// expect takes room for the results too, before they are read. A small call can ask for a large answer, and
// then be slow to take it.
func (c *call) expect(results int) error {
	has := c.taken
	if c.taken += int64(results) * resultSize; !c.room.exchange(c.holder, has, c.taken) {
		c.room = nil
		return c.holder.refusal()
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
