package client

import (
	"context"
	"time"

	"quorate/internal/core/request"
)

// MaxTogether is the most withdrawals that [Client.SendTogether] takes.
const MaxTogether = maxBatch

var errTooManyTogether = request.Errorf(request.CodeTooLarge, "withdrawals", "at most %d can be sent together", MaxTogether)

// Sending is one of the withdrawals of [Client.SendTogether].
type Sending struct {
	Withdrawal
	Treasury     uint32
	RetryIfShort bool // see [Client.RetryingIfShort]
	Progress     func(Result, error)
	// Postponed, unless nil, is called like Progress when the group first says "not now", as in a pause.
	Postponed func()
}

// SendTogether is [Client.Send] for withdrawals whose order matters, as when the funds may cover only some.
// Those of one treasury travel in one batch, so the group judges them in the order given.
func (c *Client) SendTogether(ctx context.Context, list []Sending) {
	calls, errs, latest := make([]*call, len(list)), make([]error, len(list)), map[uint32]*call{}
	for i, s := range list {
		from := c.Treasury(s.Treasury)
		from.retryIfShort = from.retryIfShort || s.RetryIfShort
		calls[i] = &call{Withdrawal: s.Withdrawal, until: Confirmed, progress: s.Progress, postponed: s.Postponed}
		if errs[i] = from.prepare(ctx, calls[i]); len(list) > MaxTogether {
			errs[i] = errTooManyTogether
		}
	}
	batcher, now := c.batcher(), time.Now()
	c.book.mu.Lock()
	for i, next := range calls {
		if errs[i] != nil {
			continue
		}
		next.batcher, next.leader, next.elder = batcher, calls[0], latest[next.treasury]
		if errs[i] = c.book.addLocked(ctx, next, now); errs[i] == nil {
			latest[next.treasury] = next
		}
	}
	c.book.mu.Unlock()
	for i, err := range errs {
		if err != nil {
			list[i].Progress(c.at(list[i].Treasury).unsent(list[i].Withdrawal, err), err)
		}
	}
}

func (c *call) goesWith(other *call) bool { return c.leader != nil && c.leader == other.leader }

// together returns how many of the first calls must share a batch. It is at least one.
func together(calls []*call) int {
	n := 1
	for n < len(calls) && calls[0].goesWith(calls[n]) {
		n++
	}
	return n
}
