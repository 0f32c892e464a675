package api

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Limits on what calls with unknown keys can cost a group. Anyone can make such a call.
const (
	barrierGap     = 250 * time.Millisecond // between the starts of two barriers
	barrierTimeout = 2 * time.Second
	maxWaiting     = 256 // calls
)

// errUnsure stands for every failure of a barrier. The cause is not a stranger's to know.
var errUnsure = request.Errorf(request.CodeRecovering, "key", "this signer doesn't know the key, and can't check with its group now")

// requester returns the name that the policy gives a key, or "" if the key was not listed at some
// moment during the call. A signer can't tell by itself that it has missed a change of policy, so
// it takes a barrier to say no.
func (c *call) requester(key ed25519.PublicKey) (string, error) {
	name, ok := c.group.Requester(key)
	if ok {
		return name, nil
	}
	fresh, err := c.gate.barriers.await(c.r.Context(), c.group)
	if err != nil {
		return "", err
	}
	name, _ = fresh.policy.Requester(key) // not the group's copy, which may follow a moment later
	return name, nil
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
	done   chan struct{}
	policy *charter.Policy // set before done closes; nil if the read failed
	time   time.Time       // the group's
}

// await returns a barrier whose policy holds every change that any signer had shown before the call.
func (s *barriers) await(ctx context.Context, g Group) (*barrier, error) {
	b := s.join(g)
	if b == nil {
		return nil, errNoRoom
	}
	defer s.leave()
	select {
	case <-b.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if b.policy == nil {
		return nil, errUnsure
	}
	return b, nil
}

// join returns the next barrier, or nil if too many calls wait.
func (s *barriers) join(g Group) *barrier {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == maxWaiting {
		return nil
	}
	s.waiting++
	if s.next == nil {
		s.next = &barrier{done: make(chan struct{})}
		time.AfterFunc(time.Until(s.began.Add(barrierGap)), func() { s.begin().read(g) })
	}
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
	var policy *charter.Policy
	var now time.Time
	err := g.View(ctx, func(t *treasury.Treasury) error {
		policy, now = t.Rules().Policy, t.Time()
		return nil
	})
	if err == nil {
		b.policy, b.time = policy, now
	}
}
