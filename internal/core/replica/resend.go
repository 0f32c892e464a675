package replica

import (
	"bytes"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// A batch that only repeats recorded requests can change nothing, so it needs no place in a block. Were it
// to queue for one, callers that give up and resend would keep a group busy after it had paid them all.

// repeats returns the answers to a batch if the state holds each of its valid withdrawals, and otherwise nil.
// A conflict is left to the order, and so is a request under a name that the requester once had.
func repeats(t *treasury.Treasury, requester string, b *request.Batch) (answers []request.Answer, err error) {
	for i := range b.Items {
		w := &b.Items[i]
		a := request.Answer{Record: request.Record{ID: w.ID}, Err: w.Invalid}
		if a.Err == nil {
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

// final reports whether an answer stands for good, so that any signer may give it at any time.
func (x *executor) final(a *request.Answer) bool {
	if a.Status == request.Refused {
		l := x.outcomes.At(x.agreed())
		return l != nil && a.Number <= l.Data.requests
	}
	return a.Err != nil || a.Status == request.Confirmed
}

// answerRepeats takes charge of a call whose batch is all repeats, and reports whether it did. It answers
// settled ones at once, and the others as it would a read of their statuses.
func (r *Replica) answerRepeats(now time.Time, c *call) bool {
	t := r.OrderedState(now)
	if t == nil || c.requester == "" {
		return false
	}
	answers, err := repeats(t, c.requester, c.batch)
	if err != nil {
		c.finish(r.ReadFailed(err))
		return true
	}
	if answers == nil {
		return false
	}
	c.batch, c.answers, c.view, c.statuses = nil, answers, c.refresh, true
	for i := range answers {
		if !r.final(&answers[i]) {
			r.admit(now, c)
			return true
		}
	}
	c.finish(nil)
	return true
}
