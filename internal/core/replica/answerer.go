package replica

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// answerer holds the calls whose block is ordered, until their answers are safe to give.
//
// Status must never go back, across signers. Three things can have been told to a client before a
// call began:
//
//   - What an executed epoch holds. The call's block was made later, so it is ordered in a later
//     epoch, and by then this signer has executed that one too.
//   - An early confirmation: a ledger position that a quorum had attested, and so marked, in their
//     blocks, before those were ordered. So a call that shows an unfinished status also waits at a
//     gate, until the ordered position has reached the marks of a quorum, read from blocks made after
//     the call began. The two quorums share an honest signer. It may have lost its disk since, so while
//     payments are in flight a status rests only on signers that have caught up with the ledger. A batch that
//     repeats a request waits only until an honest signer vouches for the entries up to those marks, and a
//     quorum has attested any that pays it.
//   - A commit by a signer that has diverged and doesn't know it yet. The gate also waits until this
//     signer has committed as much as such a one could have.
//
// Then the answer is held until a quorum has derived the state that it was read from, and a batch's until
// it has a proof.
type answerer struct {
	*outbox
	order         group.Rounds
	outcomes      *group.Outcomes
	plan          *plan.Runner
	agreement     *agreement
	marks         *marks
	intake        *intake
	follower      feedStatus
	confirmations *confirmations
	quorum        int
	pace          func(next func() bool) // see [Config.PaceViews]
	undecided     []secondLook
	gates         []*gate
	due           Turns[*call] // their gates have opened, and their views have yet to run
	held          []heldCall   // by ascending epoch
	parked        []*call      // early ones that lack only the signer's readiness
	tie           string       // the last of [treasury.TiedClocks]
	tiedAt        time.Time
}

// secondLook is a batch with requests that can't be refused until the treasury knows more.
type secondLook struct {
	*call
	epoch     uint64
	notBefore time.Time
}

type gate struct {
	calls []*call
	round uint64    // blocks from this round on were made after the calls began
	epoch uint64    // must be committed
	fresh order.Set // who has such a block
	sure  order.Set // and one that is sure of its mark
	marks []uint64  // by signer: its mark when the last of those came
}

type heldCall struct {
	*call
	epoch uint64
}

func undecided(a request.Answer) bool { return a.Err != nil && a.Err.Code == request.CodeUndecided }

// merge takes a batch's answers. A second look judges the whole batch again, so it may record any item that the first
// left unrecorded, for whatever reason. An item that had its record keeps the first answer, which doesn't call it a retry.
func (c *call) merge(answers []request.Answer) {
	for i, first := range c.answers {
		if first.Err == nil || old(first) {
			answers[i] = first
		}
	}
	c.answers = answers
}

// mayBeStale reports whether a is about an earlier request, which may have been confirmed early.
func mayBeStale(a request.Answer) bool { return (a.Retry || a.Conflict) && !a.Status.Final() }

// old reports whether the plan has left a to this signer, which can read the record.
func old(a request.Answer) bool { return a.Err == treasury.ErrOld }

func (c *call) refresh(t *plan.View) error {
	var misses store.Misses
	for i, a := range c.answers {
		var err error
		switch {
		case old(a) && !c.forgoesOld:
			a, err = t.AnswerOld(a.Number, &c.batch.Items[i])
		case mayBeStale(a):
			a.Record, err = t.Request(a.Number)
		}
		if err == nil {
			c.answers[i] = a
		} else if !misses.Note(err) {
			break
		}
	}
	return misses.Err()
}

// take moves on calls whose block was ordered in an epoch.
func (a *answerer) take(calls []*call, epoch uint64) {
	var gated []*call
	for _, c := range calls {
		if slices.ContainsFunc(c.answers, mayBeStale) {
			c.job, c.statuses = c.refresh, true
		} else if slices.ContainsFunc(c.answers, old) {
			c.job = c.refresh
		}
		if c.reads() {
			gated = append(gated, c)
		} else {
			a.hold(c)
		}
	}
	if gated != nil {
		// A quorum of round epoch+1 supports the slot that ordered the block, so those blocks were made
		// after it. Every block of the round after that references an honest one of them.
		a.gates = append(a.gates, &gate{
			calls: gated, round: epoch + 2, epoch: a.plan.Status().NearlyCommitted, marks: make([]uint64, len(a.marks.of)),
		})
	}
}

func (a *answerer) hold(c *call) {
	epoch := a.plan.Status().Vote.Epoch
	invariant.Assert(len(a.held) == 0 || a.held[len(a.held)-1].epoch <= epoch, "calls are held by ascending epoch")
	a.held = append(a.held, heldCall{c, epoch})
}

// awaitsBlocks reports whether a gate could use further blocks.
func (a *answerer) awaitsBlocks() bool {
	return slices.ContainsFunc(a.gates, func(g *gate) bool { return g.sure.Len() < len(g.marks) })
}

// awaitsProof reports whether the next answer lacks only its certificate. Liars may vote truly and
// attest falsely, and in some groups the rest of a quorum are too few for one. An honest quorum never is.
func (a *answerer) awaitsProof() bool {
	if len(a.held) == 0 || a.held[0].batch == nil {
		return false
	}
	epoch, base := a.held[0].epoch, a.outcomes.Links()[0].Height
	return epoch <= a.agreement.agreed() && epoch > max(a.outcomes.Vouched(), base)
}

// release gives every answer that has become safe.
func (a *answerer) release(now time.Time, ready, ledgerless bool) {
	a.gates = slices.DeleteFunc(a.gates, func(g *gate) bool { return a.pass(now, g, ledgerless) })
	a.runViews(now)
	for len(a.held) > 0 && a.Err() == nil && (a.held[0].epoch <= a.agreement.agreed() && !a.awaitsProof() || a.held[0].finished()) {
		c := a.held[0].call
		a.held[0], a.held = heldCall{}, a.held[1:]
		if c.early {
			a.parked = append(a.parked, c)
		} else {
			c.finish(nil)
		}
	}
	a.parked = slices.DeleteFunc(a.parked, func(c *call) bool {
		if ready && a.Err() == nil {
			c.finish(nil)
		}
		return c.finished()
	})
}

// pass queues the views of g's calls if it has opened, and reports whether g is done with.
func (a *answerer) pass(now time.Time, g *gate, ledgerless bool) bool {
	a.takeMarks(g)
	open, sure := a.opens(g, a.plan.Status().Position)
	_, sureOfVouched := a.opens(g, max(a.plan.Status().Position, a.confirmations.chain.Vouched()))
	g.calls = slices.DeleteFunc(g.calls, func(c *call) bool {
		switch {
		case c.finished():
		case sure || open && !c.statuses, sureOfVouched && a.showsRepeats(c):
			a.queueView(c)
		case open && ledgerless && a.order.Next() > g.round+recentRounds: // the slower signers were no surer
			c.finish(errUnsure)
		default:
			return false
		}
		return true
	})
	return len(g.calls) == 0
}

// showsRepeats reports whether c is a batch, even one that has become a read, and [answerer.showPaid] would show every payment
// of its earlier requests that the signer has read of.
func (a *answerer) showsRepeats(c *call) bool {
	return c.answers != nil && !slices.ContainsFunc(c.answers, func(answer request.Answer) bool {
		paidIn, _ := a.confirmations.link(answer.Number, a.confirmations.shown())
		return mayBeStale(answer) && paidIn != nil
	})
}

// showPaid is [confirmations.showPaid] for a batch's earlier requests.
func (a *answerer) showPaid(c *call) error {
	for i, answer := range c.answers {
		if mayBeStale(answer) {
			records := []request.Record{answer.Record}
			if err := a.confirmations.showPaid(records); err != nil {
				return err
			}
			c.answers[i].Record = records[0]
		}
	}
	return nil
}

// opens reports whether g is open to views that show the ledger up to a position, and whether also to
// those that show statuses.
func (a *answerer) opens(g *gate, position uint64) (open, sure bool) {
	var covered order.Set
	for signer := range g.fresh.All() {
		if g.marks[signer] <= position {
			covered = covered.With(signer)
		}
	}
	open = covered.Len() >= a.quorum && a.plan.Status().Committed.Epoch >= g.epoch
	return open, open && ((covered&g.sure).Len() >= a.quorum || a.plan.Status().Overview.InFlight == 0)
}

// takeMarks gives g the marks of the signers that have made fresh blocks.
func (a *answerer) takeMarks(g *gate) {
	for signer := range g.marks {
		sure := a.marks.sureIn[signer] >= g.round
		if !g.fresh.Has(signer) && a.order.Latest(signer) >= g.round || sure && !g.sure.Has(signer) {
			g.fresh, g.marks[signer] = g.fresh.With(signer), a.marks.of[signer]
		}
		if sure {
			g.sure = g.sure.With(signer)
		}
	}
}

// queueView takes a call for which the state is recent enough. Every later state is too, so its view may wait.
func (a *answerer) queueView(c *call) { a.due.Add(c.caller, c) }

// runViews gives the views a part of the turn. One key can ask for seconds of them at once, in which the signer would make no round.
func (a *answerer) runViews(now time.Time) {
	next := func() (more bool) {
		if c := a.due.Next(); !c.finished() {
			a.look(now, c)
		}
		return !a.due.Empty()
	}
	switch {
	case a.due.Empty() || a.plan.Lent():
		return
	case a.pace != nil:
		a.pace(next)
	default:
		for next() {
			continue
		}
	}
	if !a.due.Empty() {
		a.Wake(now)
	}
}

func (a *answerer) look(now time.Time, c *call) {
	if c.job == nil {
		a.looked(now, c, nil)
	} else {
		a.plan.Read(now, c.job, func(now time.Time, err error) { a.looked(now, c, err) })
	}
}

// looked takes the end of a call's job. The answer is held for the epoch that the job saw, and not the one that it was asked in.
func (a *answerer) looked(now time.Time, c *call, err error) {
	if c.finished() {
		return
	}
	if err == nil && c.view != nil {
		err = c.view(now)
	}
	if err == nil {
		err = a.showPaid(c)
	}
	if err == nil {
		a.hold(c)
		return
	}
	again := func(now time.Time) {
		a.queueView(c)
		a.Wake(now)
	}
	if c.batch != nil {
		err = ReadBy(c.share.Requester, err)
	}
	a.Reread(now, err, again, func(err error) {
		if c.forgoesOld = !c.forgoesOld && errors.Is(err, errNotRecalled) && slices.ContainsFunc(c.answers, old); c.forgoesOld {
			again(now)
		} else {
			c.finish(err)
		}
	})
}
