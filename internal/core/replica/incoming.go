package replica

import (
	"time"

	"quorate/internal/core/ledger"
)

// A closing gives up no more than its vote's sum, and that goes for deposits which are on their way too. The plan can't see
// those, so a signer says that it is ready only once its own node's word has shown that the sum covers them.
//
// A Bitcoin node lists them. The simulated ledger confirms each within its delay, so there the signer lets that pass, and
// then waits for the plan to reach the feed's end.

// incomingRetry is the pause after a question that failed, or whose answer the sum didn't cover: a deposit may yet be dropped.
const incomingRetry = 500 * time.Millisecond

// IncomingQuestion asks the ledger what is on its way to the wallets below a number: see [ledger.IncomingTo].
type IncomingQuestion struct {
	Below int
	vote  uint64
}

// incoming is what the signer has found out for one vote to close wallets.
type incoming struct {
	question         IncomingQuestion
	askAt            time.Time
	asking, answered bool
	answer           ledger.Incoming
}

// incomingQuestion returns that of the present vote, or the zero value if there is none, or it is too early.
func (c *closing) incomingQuestion() IncomingQuestion {
	s := c.plan.Status()
	if !s.Overview.Closed.Surveyed {
		return IncomingQuestion{}
	}
	return IncomingQuestion{s.Closing.Replaces.Closes.Below, s.Closing.Amended}
}

// coversIncoming reports whether a vote's sum covers all that it would give up, as far as the signer's node knows.
func (c *closing) coversIncoming() bool {
	s, in := c.plan.Status(), &c.incoming
	if s.Closing.Replaces == nil || s.Closing.Replaces.Closes.Below == 0 {
		return true
	}
	current := in.answered && in.question == c.incomingQuestion()
	return current && in.answer.Position <= s.Position && in.answer.Amount <= s.Overview.Closed.Spare
}

// askIncoming returns the question that the caller must now put to the ledger, or the zero value.
func (r *running) askIncoming(now time.Time) (none IncomingQuestion) {
	c, s, feed := r.closing, r.plan.Status(), r.follower.Status()
	q, in := c.incomingQuestion(), &c.incoming
	if q == none || s.Closing.HasReady(r.self) || !feed.Connected {
		return none
	}
	if in.question != q {
		*in = incoming{question: q, askAt: now}
		if !r.cfg.Charter.OnBitcoin() {
			in.askAt = now.Add(feed.Delay)
		}
	}
	settled := in.answered && in.answer.Amount <= max(s.Overview.Closed.Spare, 0)
	if in.asking || settled || !r.Reached(now, in.askAt) {
		return none
	}
	in.asking = true
	return q
}

// LedgerIncoming takes the answer to [Effects.AskIncoming].
func (r *Replica) LedgerIncoming(now time.Time, q IncomingQuestion, answer ledger.Incoming, err error) {
	if r.running == nil || r.running.closing.incoming.question != q {
		return
	}
	in := &r.running.closing.incoming
	in.asking, in.askAt = false, now.Add(incomingRetry)
	in.answered, in.answer = err == nil, answer
}
