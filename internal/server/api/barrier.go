package api

import (
	"context"
	"sync"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
)

// Limits on what calls with unknown keys, or none, can cost a group. Anyone can make such a call.
const (
	barrierGap     = 250 * time.Millisecond // between the starts of two barriers
	barrierTimeout = 2 * time.Second
	maxWaiting     = 256 // calls
)

// errUnsure stands for every failure of a barrier. The cause is not a stranger's to know.
var errUnsure = request.Errorf(request.CodeRecovering, "key", "this signer doesn't know the key, and can't check with its group now")

// holds reports whether something is true of the policies. A signer can't tell by itself that it has missed
// a change, so it takes a barrier to say no: that then was so at some moment during the call.
func (c *call) holds(test func(*access.Keys) bool) (bool, error) {
	if test(c.group.Keys()) {
		return true, nil
	}
	if _, err := c.gate.barriers.await(c.r.Context(), c.group); err != nil {
		return false, err
	}
	keys := c.group.Keys()
	if keys == nil {
		return false, errUnsure
	}
	return test(keys), nil
}

// require is like holds, with an error for no.
func (c *call) require(test func(*access.Keys) bool, refusal error) error {
	ok, err := c.holds(test)
	if err == nil && !ok {
		return refusal
	}
	return err
}

// barriers shares reads of the policy among calls. A call never joins one that has begun, since
// that may have missed a change that the caller has seen.
type barriers struct {
	mu      sync.Mutex
	next    *barrier  // not yet begun; nil if no call has asked for it
	began   time.Time // the last one
	waiting int
}

type barrier struct {
	reads  []func(*plan.View) error // fixed once it has begun
	done   chan struct{}
	passed bool      // set before done closes
	time   time.Time // the group's
}

// await returns a barrier after which [Group.Keys] holds every change that any signer had shown before the call.
// The barrier makes the call's own reads too. After an error they may still be running.
func (s *barriers) await(ctx context.Context, g Group, reads ...func(*plan.View) error) (*barrier, error) {
	b := s.join(g, reads)
	if b == nil {
		return nil, errNoRoom
	}
	defer s.leave()
	select {
	case <-b.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !b.passed {
		return nil, errUnsure
	}
	return b, nil
}

// join returns the next barrier, or nil if too many calls wait. A call that hangs up leaves its reads behind.
func (s *barriers) join(g Group, reads []func(*plan.View) error) *barrier {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == maxWaiting || s.next != nil && len(s.next.reads)+len(reads) > maxWaiting {
		return nil
	}
	s.waiting++
	if s.next == nil {
		s.next = &barrier{done: make(chan struct{})}
		time.AfterFunc(time.Until(s.began.Add(barrierGap)), func() { s.begin().read(g) })
	}
	s.next.reads = append(s.next.reads, reads...)
	return s.next
}

func (s *barriers) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting--
}

// begin closes the next barrier to newcomers, and returns it.
func (s *barriers) begin() *barrier {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.next
	s.next, s.began = nil, time.Now()
	return b
}

func (b *barrier) read(g Group) {
	defer close(b.done)
	ctx, cancel := context.WithTimeout(context.Background(), barrierTimeout)
	defer cancel()
	var now time.Time
	err := g.View(ctx, func(t *plan.View) error {
		now = t.Time()
		for _, read := range b.reads {
			if err := read(t); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		b.passed, b.time = true, now
	}
}
