package client

import (
	"context"
	"slices"
	"sync"
)

// maxPolls bounds the look-ups in progress for one status.
const maxPolls = 8

// polls lets the callers that wait for Committed or Submitted share look-ups. The stream carries neither, and
// in an outage of the ledger every caller waits at once.
type polls struct {
	mu      sync.Mutex
	queued  [Confirmed][]*poll // by the status that they want
	running [Confirmed]int
}

type poll struct {
	ctx  context.Context
	id   ref
	word word
	done chan error
}

// poll returns a believed word on a request, once it has reached a status or signers have held the call briefly.
func (c *Client) poll(ctx context.Context, id string, until Status) (word, error) {
	c.book.countPolling(c.treasury, 1)
	defer c.book.countPolling(c.treasury, -1)
	p := &poll{ctx: ctx, id: ref{c.treasury, id}, done: make(chan error, 1)}
	if c.polls.push(until, p) {
		go c.runPolls(until)
	}
	select {
	case err := <-p.done:
		if err == nil && p.word.unreadable() {
			err = p.word.objection
		}
		return p.word, err
	case <-ctx.Done():
		return word{}, interrupted(ctx.Err(), c.lastProblem())
	}
}

func (b *book) countPolling(treasury uint32, n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.polling[treasury] += n; b.polling[treasury] == 0 {
		delete(b.polling, treasury)
	}
}

// push reports whether the caller is to start another runner.
func (ps *polls) push(until Status, p *poll) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.queued[until] = append(ps.queued[until], p)
	if ps.running[until] == maxPolls {
		return false
	}
	ps.running[until]++
	return true
}

// take tops a runner's polls up, and drops those that nobody awaits. If none is left, the runner must end.
func (ps *polls) take(until Status, taken []*poll) []*poll {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	taken = slices.DeleteFunc(taken, func(p *poll) bool { return p.ctx.Err() != nil })
	for q := &ps.queued[until]; len(*q) > 0 && len(taken) < maxBatch; (*q)[0], *q = nil, (*q)[1:] {
		if p := (*q)[0]; p.ctx.Err() == nil {
			taken = append(taken, p)
		}
	}
	if len(taken) == 0 {
		ps.running[until]--
	}
	return taken
}

func (c *Client) runPolls(until Status) {
	for taken := c.polls.take(until, nil); len(taken) > 0; taken = c.polls.take(until, taken) {
		ids := make([]ref, len(taken))
		for i, p := range taken {
			ids[i] = p.id
		}
		ctx, cancel := context.WithTimeout(c.ctx, callTimeout+pollHold)
		words, err := c.lookUp(ctx, ids, until)
		late := err != nil && ctx.Err() != nil
		cancel()
		if c.ctx.Err() != nil {
			err = errClosed
		} else if late {
			continue // for those that still wait
		}
		for i, p := range taken {
			p.word = words[i]
			p.done <- err
		}
		taken = nil
	}
}
