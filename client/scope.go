package client

import (
	"context"
	"fmt"
)

const (
	endedRoom = 1024 // scopes that wait for the reaper without a goroutine each
	reapSize  = 256  // calls that it ends in one hold of the lock
)

// scope is the calls that end with one context. They share one watch on it.
//
// A watch only hands its scope to the reaper. Contexts end in crowds, each on a goroutine of its own, and
// if those took the book's lock, Send would wait behind them all.
type scope struct {
	ctx   context.Context
	calls []*call // in no order
	stop  func() bool
}

// join enters a call in its context's scope. The caller holds the lock.
func (b *book) join(ctx context.Context, c *call) {
	s := b.scopes[ctx.Done()]
	if s == nil {
		s = &scope{ctx: ctx}
		s.stop = context.AfterFunc(ctx, func() {
			select {
			case b.ended <- s:
			case <-b.shut:
			}
		})
		b.scopes[ctx.Done()] = s
	}
	c.scope, c.inScope = s, len(s.calls)
	s.calls = append(s.calls, c)
}

// leave undoes join.
func (b *book) leave(c *call) {
	s := c.scope
	if s == nil {
		return
	}
	last := len(s.calls) - 1
	moved := s.calls[last]
	s.calls[c.inScope], moved.inScope = moved, c.inScope
	s.calls[last], s.calls = nil, s.calls[:last]
	if last == 0 {
		s.stop()
		delete(b.scopes, s.ctx.Done())
	}
}

// reap ends the calls of each context that ends, until the book is closed.
func (b *book) reap(lastProblem func() error) {
	for {
		select {
		case s := <-b.ended:
			for err := interrupted(s.ctx.Err(), lastProblem()); b.reapSome(s, err); {
			}
		case <-b.shut:
			return
		}
	}
}

func (b *book) reapSome(s *scope, err error) (more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range min(reapSize, len(s.calls)) {
		c := s.calls[len(s.calls)-1]
		if reason := c.standingReason(); reason != nil {
			b.abandon(c, fmt.Errorf("%w: %w", reason, s.ctx.Err()))
		} else if c.reason != nil {
			b.abandon(c, fmt.Errorf("%w; an earlier try got %s: %s", err, c.reason.Code, c.reason.Message))
		} else {
			b.abandon(c, err)
		}
	}
	return len(s.calls) > 0
}
