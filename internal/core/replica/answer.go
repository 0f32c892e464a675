package replica

import (
	"slices"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/request"
)

// A second look may take this long, or this many rounds if that is longer, before the client is told
// that its request is undecided.
const (
	lookTime   = time.Second
	lookRounds = 20
)

// lookPause comes before each look after the second. Such a request waits for time to pass, or for
// clocks to agree, and rounds bring neither.
const lookPause = lookTime / 2

// ordered moves on the calls of one of the signer's own blocks, which an epoch has ordered.
func (r *Replica) ordered(now time.Time, p *proposal, epoch uint64, answers [][]request.Answer) {
	var ready []*call
	for i, c := range p.batches {
		c.merge(answers[i])
		again := now.Add(lookPause)
		if c.lookBy.IsZero() { // counted from here, or a long queue would leave no time for a second look
			c.lookBy = order.Earliest(now.Add(max(lookTime, lookRounds*r.order.RoundTime())), c.deadline.Add(-lookTime/2))
			again = now
		}
		if slices.ContainsFunc(c.answers, undecided) && now.Before(c.lookBy) {
			r.answerer.undecided = append(r.answerer.undecided, secondLook{c, epoch, again})
		} else {
			ready = append(ready, c)
		}
	}
	for _, c := range p.riders {
		if c.approval != nil && !c.carried && !c.finished() && r.treasury.Wants(c.approval) {
			r.intake.enqueue(r.treasury, c) // the signer was behind
		} else {
			ready = append(ready, c)
		}
	}
	r.answerer.take(ready, epoch)
}

// lookAgain orders a batch again once its undecided requests can be decided, so that its client sees
// only the outcome.
func (r *Replica) lookAgain(now time.Time) {
	r.answerer.undecided = slices.DeleteFunc(r.answerer.undecided, func(l secondLook) bool {
		switch {
		case l.finished():
		case r.treasury.Decidable(l.epoch, l.answers) && r.reached(now, l.notBefore):
			r.intake.enqueue(r.treasury, l.call)
		case r.reached(now, l.lookBy):
			r.answerer.take([]*call{l.call}, l.epoch)
		default:
			return false
		}
		return true
	})
}
