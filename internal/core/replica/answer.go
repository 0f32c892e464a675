package replica

import (
	"slices"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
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

// tieShown is for how long health names the clocks that left one of the signer's calls without a verdict.
const tieShown = time.Minute

// ordered moves on the calls of one of the signer's own blocks, which an epoch has ordered.
func (a *answerer) ordered(now time.Time, p *proposal, epoch uint64, answers [][]request.Answer) {
	var ready []*call
	for i, c := range p.batches {
		// Liars can tie the clocks until the slower signers' are in, so a tie counts only if the next look finds it too.
		wasTied, tie := treasury.TiedClocks(c.answers) != "", treasury.TiedClocks(answers[i])
		if c.merge(answers[i]); wasTied && tie != "" {
			a.tie, a.tiedAt = tie, now
		}
		again := now.Add(lookPause)
		if c.lookBy.IsZero() { // counted from here, or a long queue would leave no time for a second look
			c.answerBy = now.Add(max(answerLife, c.deadline.Sub(now)))
			c.lookBy = order.Earliest(now.Add(a.lookSpan()), c.answerBy.Add(-lookTime/2))
			c.firstLook, again = epoch, now
		}
		if open := slices.ContainsFunc(c.answers, undecided) || tie != "" && !wasTied; open && now.Before(c.lookBy) {
			a.undecided = append(a.undecided, secondLook{c, epoch, again})
		} else {
			ready = append(ready, c)
		}
	}
	for _, c := range p.controlCalls {
		switch left := c.approval != nil && !c.carried && !c.finished(); {
		case left && a.intake.approvals.wanted(c):
			a.intake.enqueue(c) // the signer was behind
		case c.approval != nil && !c.finished() && a.plan.Status().ChangeIsDue:
			a.intake.enqueue(c) // its caller will look whether the change is in force
		default:
			ready = append(ready, c)
		}
	}
	a.take(ready, epoch)
}

// lookAgain orders a batch again once its undecided requests can be decided, so that its client sees
// only the outcome.
func (a *answerer) lookAgain(now time.Time) {
	a.undecided = slices.DeleteFunc(a.undecided, func(l secondLook) bool {
		switch {
		case l.finished():
		case a.plan.Status().Learnt.Decidable(l.epoch, l.answers) && a.Reached(now, l.notBefore), a.lastChance(now, l):
			a.intake.enqueue(l.call)
		case a.Reached(now, a.lookEnds(l)):
			a.take([]*call{l.call}, l.epoch)
		default:
			return false
		}
		return true
	})
}

func (a *answerer) lookSpan() time.Duration { return max(lookTime, lookRounds*a.order.RoundTime()) }

// lastChance reports whether a batch must be ordered again now, if those behind an undecided request are to be judged in this call.
func (a *answerer) lastChance(now time.Time, l secondLook) bool {
	return l.epoch == l.firstLook && treasury.HeldUp(l.answers) && a.Reached(now, a.lookEnds(l).Add(-a.lookSpan()/2))
}

// lookEnds returns when a call stops waiting for its second look. A later call would begin afresh, so
// one that lacks only the answers of a slow ledger waits for as long as it can.
func (a *answerer) lookEnds(l secondLook) time.Time {
	if a.follower.Status().Connected && a.plan.Status().AwaitsViews {
		return l.answerBy.Add(-lookTime / 2)
	}
	return l.lookBy
}
