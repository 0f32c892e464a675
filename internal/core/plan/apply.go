package plan

import (
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

// milestoneVersion is the first plan in which a change of rules has a leaf among an epoch's facts, and so makes a milestone.
const milestoneVersion = 6

// Result is what one epoch did. The plan keeps no part of it that it could change.
type Result struct {
	treasury.Outcome
	Facts   receipt.Tree        // what clients can get receipts for; nil if there is nothing
	Flights treasury.FlightNews // the new templates, and those that are confirmed
	Woken   []treasury.Line
	Status  *Status // after the epoch
}

// Apply plans the next epoch in place. Its errors are those of [treasury.Treasury.Apply].
func (r *Runner) Apply(epoch uint64, in []treasury.Input) (Result, error) {
	r.Lend(epoch, in).Apply()
	return r.TakeBack()
}

// apply is the part that touches the plan, and nothing else.
func apply(t *treasury.Treasury, trail *trail, members int, epoch uint64, in []treasury.Input) (Result, error) {
	recorded, version := t.Requests(), t.Version()
	outcome, err := t.Apply(epoch, in)
	if err != nil {
		return Result{}, err
	}
	facts, err := outcomesAfter(t, recorded, in)
	if err != nil {
		return Result{}, err
	}
	amended := len(outcome.Amended)+len(outcome.Amendments) > 0
	if facts == nil && amended && version >= milestoneVersion {
		facts = receipt.NewTree([]receipt.Hash{receipt.RulesLeaf})
	}
	if err := trail.pass(epoch, t.Version(), facts); err != nil {
		return Result{}, err
	}
	return Result{Outcome: outcome, Facts: facts, Flights: t.FlightNews(&outcome), Woken: t.WokenLines(), Status: statusOf(t, members)}, nil
}

// outcomesAfter returns the tree over the requests with numbers above the given one, and over the
// batches of the epoch that recorded them.
func outcomesAfter(t *treasury.Treasury, number uint64, inputs []treasury.Input) (receipt.Tree, error) {
	const usualBatches = 16
	recorded := t.Requests() - number
	leaves := make([]receipt.Hash, recorded, recorded+min(recorded, usualBatches))
	err := t.OutcomeLeaves(leaves, number)
	if len(leaves) > 0 {
		for _, in := range inputs {
			for _, b := range in.Payload.Batches {
				leaves = append(leaves, receipt.BatchLeaf(b.Signature))
			}
		}
	}
	return receipt.NewTree(leaves), err
}
