package replica

import (
	"bytes"
	"slices"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// A batch that only repeats recorded requests can change nothing, so it needs no place in a block. Were it
// to queue for one, callers that give up and resend would keep a group busy after it had paid them all.

// repeats returns the answers to a batch if the state holds each of its valid withdrawals, and otherwise nil.
// A conflict, a cancel or an approval is left to the order, and so is a request under a name that the requester once had.
func repeats(t *plan.View, keys *access.Keys, b *request.Batch) (answers []request.Answer, err error) {
	for i := range b.Items {
		w := &b.Items[i]
		a := request.Answer{Record: request.Record{ID: w.ID}, Err: w.Invalid}
		if a.Err == nil {
			requester := keys.Requester(b.Key, w.Treasury)
			if requester == "" || w.Reviews != "" || w.Release {
				return nil, nil
			}
			a.Record, err = t.Lookup(requester, w.ID)
			if err != nil || a.Status == request.Unknown || a.Requester != requester || a.Amount != w.Amount || !bytes.Equal(a.Script, w.Script) {
				return nil, err
			}
			a.Retry = true
		}
		answers = append(answers, a)
	}
	return answers, nil
}

// becomeRead is for a call whose batch is all repeats, and that has their answers. It is a read even if they are all
// settled: the signer may have missed the removal of the batch's key.
func (c *call) becomeRead(keys *access.Keys) {
	b := c.batch
	c.batch, c.statuses = nil, slices.ContainsFunc(c.answers, mayBeStale)
	c.lookup = !c.statuses
	c.job = func(v *plan.View) error {
		for i, w := range b.Items {
			if w.Invalid == nil && keys.Requester(b.Key, w.Treasury) == "" {
				c.answers[i] = request.Answer{Record: request.Record{ID: w.ID}, Err: treasury.ErrKeyNotListed}
			}
		}
		return c.refresh(v)
	}
}
