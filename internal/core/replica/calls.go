package replica

import (
	"slices"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/request"
)

var errUnvetted = unknownOutcome(request.CodeUnavailable,
	"the ledger is out of reach, and too few signers have checked it since they started for the group to take new requests")

// calls lets clients' calls in, and ends those that take too long.
type calls struct {
	*outbox
	standing  *group.Standing
	readiness *readiness
	diagnosis *diagnosis
	admission *admission
	intake    *intake
	index     *readIndex
	waiters   *waiters

	open      []*call // every one that may still be open, oldest first
	prolonged []*call // those that have outlived their first deadline
	asking    bool    // see askPeers
}

// admit takes reads and approvals before the signer is ready. They ride on the rounds that it needs to
// settle, and only their answers wait. A batch could be planned by a group that was restored from a backup.
func (cs *calls) admit(now time.Time, c *call) {
	err := cs.readiness.unavailable(now)
	c.early = err == errRecovering && c.batch == nil && !cs.standing.Behind()
	switch {
	case err != nil && !c.early:
		c.finish(err)
	case c.batch != nil && !cs.readiness.mayAdmit():
		c.finish(errUnvetted)
		cs.askPeers(now)
	case cs.admission.hasRoom(now, c, len(cs.open)):
		cs.begin(now, c)
	case c.batch == nil:
		c.finish(cs.diagnosis.overloaded(now))
	default:
		refusal := *cs.diagnosis.overloaded(now)
		refusal.RetryAfter = cs.intake.batches.byShare[c.share].turnAway(now, cs.admission.cfg.Limits.QueuedFor)
		if c.share.Treasury != request.All {
			refusal.Field, refusal.Treasury = "treasury", c.share.Treasury
		}
		c.finish(&refusal)
	}
}

// askPeers runs a read, whose blocks show which peers have vetted the ledger since their last.
func (cs *calls) askPeers(now time.Time) {
	if !cs.asking {
		cs.asking = true
		cs.begin(now, &call{view: func(time.Time) error { return nil }, done: func(error) { cs.asking = false }})
	}
}

func (cs *calls) begin(now time.Time, c *call) {
	c.deadline = now.Add(callLife)
	cs.open = append(cs.open, c)
	if indexed := c.lookup || c.planned; !indexed || !cs.readiness.ready(now) || !cs.index.take(c) {
		cs.intake.enqueue(c)
	}
}

func (cs *calls) expire(now time.Time) {
	for len(cs.open) > 0 {
		c := cs.open[0]
		deadline, unlevel := c.deadline, c.early && (cs.standing.Stage() < group.Settling || cs.standing.Behind())
		if unlevel {
			deadline = deadline.Add(levelWait - callLife)
		}
		if !c.finished() && !cs.Reached(now, deadline) {
			break
		}
		switch {
		case c.finished():
		case unlevel:
			c.finish(errRecovering)
		case now.Before(c.answerBy):
			cs.prolonged = append(cs.prolonged, c)
		default:
			cs.timeOut(now, c)
		}
		cs.open[0], cs.open = nil, cs.open[1:]
	}
	cs.prolonged = slices.DeleteFunc(cs.prolonged, func(c *call) bool {
		if !c.finished() && cs.Reached(now, c.answerBy) {
			cs.timeOut(now, c)
		}
		return c.finished()
	})
	cs.intake.dropEndedReads()
	if len(cs.open) >= maxCalls { // one slow call must not make the finished ones count
		cs.open = slices.DeleteFunc(cs.open, (*call).finished)
	}
}

func (cs *calls) timeOut(now time.Time, c *call) {
	switch {
	case cs.standing.StalledFor(now) >= noQuorumAfter:
		c.finish(errNoQuorum)
	case c.queued:
		c.finish(cs.diagnosis.overloaded(now))
	default:
		c.finish(errTimeout)
	}
}

func (cs *calls) fail(err error) {
	for _, c := range slices.Concat(cs.prolonged, cs.open) {
		c.finish(err)
	}
	cs.open, cs.prolonged = nil, nil
	cs.waiters.fail(err)
}
