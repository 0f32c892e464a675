package replica

import (
	"iter"
	"slices"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/catchup"
	"quorate/internal/order"
	"quorate/internal/treasury"
)

// recentRounds is how late a block may be ordered, for its author to be relied on for signatures.
const recentRounds = 3

// note takes from an accepted block what counts before it is ordered.
func (r *Replica) note(b *order.Block) {
	c := content(b)
	r.tally.Add(b.Author, c.Payload.Vote)
	r.marks[b.Author] = max(r.marks[b.Author], c.Mark)
}

// execute plans every epoch that can be decided, and then counts the votes.
func (r *Replica) execute(now time.Time) {
	for r.err == nil {
		e, ok := r.order.Decide(now)
		if r.storeAccepted(); !ok {
			break
		}
		r.apply(now, e)
	}
	r.committed = r.tally.Count(r.treasury, r.order.Next())
	if r.tally.Diverged() {
		r.ok(ErrDiverged)
	}
}

// apply plans one epoch, whether it was decided here or learnt from peers.
func (r *Replica) apply(now time.Time, e order.Epoch) {
	var own []*proposal
	var present order.Set
	inputs := make([]treasury.Input, len(e.Blocks))
	for i, b := range e.Blocks {
		c := content(b)
		inputs[i] = treasury.Input{Author: b.Author, Payload: c.Payload}
		if p := r.claim(b.Ref); p != nil {
			own, inputs[i].Answer = append(own, p), true
		}
		if b.Round+recentRounds >= e.Round {
			present = present.With(b.Author)
			r.roster.Claim(b.Author, c.Claim)
		}
		for _, batch := range c.Payload.Batches {
			r.requests += len(batch.Items)
		}
	}
	r.roster.Epoch(present, e.Slots)
	r.record = catchup.AppendEpoch(r.record[:0], e)
	outcome, err := r.treasury.Apply(e.Round, inputs)
	if !r.ok(err) || !r.ok(r.disk.History.Append(e.Round, r.record)) {
		return
	}

	if r.connected {
		r.cosigner.Plan(now, r.templates(Numbers(outcome.Planned)))
		r.settle(outcome.Confirmed)
		r.replanned = r.replanned || outcome.Planned.To > outcome.Planned.From
	}
	for _, p := range own {
		r.ordered(now, p, e.Round, outcome.Answers[:len(p.batches)])
		outcome.Answers = outcome.Answers[len(p.batches):]
	}
	r.proposals = slices.DeleteFunc(r.proposals, r.reproposeIfLost)
	r.measure(now, outcome.Planned)
	r.pin(now)
}

// Numbers yields the template numbers in spans.
func Numbers(spans ...treasury.Span) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, s := range spans {
			for n := s.From; n < s.To; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// templates yields those of the numbered templates that are in flight.
func (r *Replica) templates(numbers iter.Seq[uint64]) iter.Seq2[uint64, *bitcoin.Template] {
	return func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range numbers {
			if t, ok := r.treasury.Template(n); ok && !yield(n, t) {
				return
			}
		}
	}
}
