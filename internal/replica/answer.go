package replica

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/charter"
	"quorate/internal/order"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

// answers holds the calls whose block is ordered, until their answers are safe to give.
//
// Status must never go back, across signers. Three things can have been told to a client before a
// call began:
//
//   - What an executed epoch holds. The call's block was made later, so it is ordered in a later
//     epoch, and by then this signer has executed that one too.
//   - An early confirmation: a ledger position that a quorum had marked in their blocks, before
//     those were ordered. So a call that shows an unfinished status also waits at a gate, until
//     the ordered position has reached the marks of a quorum, read from blocks made after the call
//     began. The two quorums share an honest signer.
//   - A commit by a signer that has diverged and doesn't know it yet. The gate also waits until this
//     signer has committed as much as such a one could have.
//
// Then the answer is held until a quorum has voted for the state that it was read from.
type answers struct {
	gates []*gate
	held  []heldCall // by ascending epoch
}

type gate struct {
	calls []*call
	round uint64    // blocks from this round on were made after the calls began
	epoch uint64    // must be committed
	fresh order.Set // who has such a block
	marks []uint64  // by signer: its mark when that block came
}

type heldCall struct {
	*call
	epoch uint64
}

// ordered moves on the calls of a block that epoch has ordered.
func (r *Replica) ordered(now time.Time, p *proposal, epoch uint64, answers [][]request.Answer) {
	r.Waits.Order = smooth(r.Waits.Order, now.Sub(p.at))
	var gated []*call
	for i, c := range p.batches {
		c.answers = answers[i]
		if slices.ContainsFunc(c.answers, mayBeStale) {
			c.view = c.refresh
		}
	}
	for _, c := range slices.Concat(p.batches, p.riders) {
		if c.view != nil {
			gated = append(gated, c)
		} else {
			r.hold(c)
		}
	}
	if gated != nil {
		// A quorum of round epoch+1 supports the slot that ordered p, so those blocks were made
		// after p. Every block of the round after that references an honest one of them.
		r.gates = append(r.gates, &gate{
			calls: gated, round: epoch + 2, epoch: r.treasury.NearlyCommitted(), marks: make([]uint64, len(r.marks)),
		})
	}
}

// mayBeStale reports whether a is about an earlier request, which may have been confirmed early.
func mayBeStale(a request.Answer) bool { return (a.Retry || a.Conflict) && !a.Status.Final() }

func (c *call) refresh(t *treasury.Treasury) (err error) {
	for i, a := range c.answers {
		if mayBeStale(a) && err == nil {
			c.answers[i].Record, err = t.Lookup(a.Requester, a.ID)
		}
	}
	return err
}

func (r *Replica) hold(c *call) { r.held = append(r.held, heldCall{c, r.treasury.Vote().Epoch}) }

// awaitsBlocks reports whether a gate could use further blocks.
func (r *Replica) awaitsBlocks() bool {
	return slices.ContainsFunc(r.gates, func(g *gate) bool { return g.fresh.Len() < len(g.marks) })
}

// release gives every answer that has become safe.
func (r *Replica) release(now time.Time) {
	if r.err != nil {
		return
	}
	r.gates = slices.DeleteFunc(r.gates, r.pass)
	for len(r.held) > 0 && r.err == nil && (r.held[0].epoch <= r.committed.Epoch || r.held[0].finished()) {
		c := r.held[0].call
		r.held[0], r.held = heldCall{}, r.held[1:]
		c.finish(nil)
	}
	r.confirmEarly()
	r.watch(now)
}

// pass runs the views of g's calls if it has opened, and reports whether g is done with.
func (r *Replica) pass(g *gate) bool {
	g.calls = slices.DeleteFunc(g.calls, (*call).finished)
	covered := 0
	for signer := range g.marks {
		if !g.fresh.Has(signer) && r.order.Latest(signer) >= g.round {
			g.fresh, g.marks[signer] = g.fresh.With(signer), r.marks[signer]
		}
		if g.fresh.Has(signer) && g.marks[signer] <= r.treasury.Position() {
			covered++
		}
	}
	if covered < r.cfg.Charter.Quorum() || r.treasury.Committed().Epoch < g.epoch {
		return len(g.calls) == 0
	}
	for _, c := range g.calls {
		if err := c.view(r.treasury); err != nil {
			c.finish(r.ReadFailed(err))
		} else {
			r.hold(c)
		}
	}
	return true
}

// confirmEarly announces the ledger entries that this signer has read and a quorum has marked.
// That is two rounds before the order applies them.
func (r *Replica) confirmEarly() {
	marked := charter.NthHighest(r.marks, r.cfg.Charter.Quorum())
	for _, report := range r.reportsAfter(max(r.announced, r.treasury.Position())) {
		if report.Position > marked {
			break
		}
		r.out.Confirmed, r.announced = append(r.out.Confirmed, report.Confirmed...), report.Position
	}
}

// Confirmation returns the request behind a template in [Effects.Confirmed], as confirmed.
// It reports false for a template that pays no request.
func (r *Replica) Confirmation(n uint64) (request.Record, bool) {
	record, ok := r.treasury.Payment(n)
	if ok && record.Status < request.Committed { // its votes have arrived, but aren't ordered yet
		record.TxID, _ = r.treasury.TemplateID(n)
	}
	record.Status, record.Waiting = request.Confirmed, ""
	return record, ok
}

// Treasury returns the planned state as it is here and now, or nil while there is none. That may
// trail other signers, and its latest outcomes may lack their votes: only its events, and requests
// that are committed or further, may be shown to clients without a [Replica.Read].
func (r *Replica) Treasury() *treasury.Treasury {
	if r.state == nil {
		return nil
	}
	return r.treasury
}

// ReadFailed returns what to tell a client whose read of the treasury returned err. If the disk is
// to blame, the replica stops.
func (r *Replica) ReadFailed(err error) error {
	if refusal, ok := errors.AsType[*request.Error](err); ok {
		return refusal
	}
	r.ok(err)
	return errStopping
}
