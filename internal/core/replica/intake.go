package replica

import (
	"slices"
	"time"

	"quorate/internal/core/follow"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// intake holds the calls on their way into the order.
type intake struct {
	batches    lanes
	throughput throughput
	reads      []*call // overload holds back neither these nor approvals
	approvals  approvals
	proposals  []*proposal // the signer's own blocks that are not settled yet
}

// proposal is what rides on one of the signer's own blocks.
type proposal struct {
	ref          order.Ref
	at           time.Time
	batches      []*call
	controlCalls []*call // reads and approvals
	news         follow.Carried
}

func newIntake(members int, runner *plan.Runner) *intake {
	return &intake{approvals: newApprovals(members, runner)}
}

func (in *intake) enqueue(c *call) {
	switch {
	case c.approval != nil:
		in.approvals.add(c)
	case c.batch == nil:
		in.reads = append(in.reads, c)
	default:
		in.batches.add(c)
	}
}

func (in *intake) hasControlCalls() bool { return len(in.reads) > 0 || in.approvals.any() }

// dropEndedReads is for a signer that makes no blocks. Reads end in the order in which they came.
func (in *intake) dropEndedReads() {
	for len(in.reads) > 0 && in.reads[0].finished() {
		in.reads[0], in.reads = nil, in.reads[1:]
	}
}

// takeControlCalls adds all reads, and as many approvals as fit.
func (in *intake) takeControlCalls(p *proposal, payload *treasury.Payload) {
	p.controlCalls = append(slices.DeleteFunc(in.reads, (*call).finished), in.approvals.take(payload)...)
	in.reads = nil
}

// claim removes and returns the proposal of the block that ref names, if it is one of this run's.
func (in *intake) claim(ref order.Ref) *proposal {
	i := in.find(ref)
	if i < 0 {
		return nil
	}
	p := in.proposals[i]
	in.proposals = slices.Delete(in.proposals, i, i+1)
	return p
}

// find returns where the proposal of a block is, or -1.
func (in *intake) find(ref order.Ref) int {
	return slices.IndexFunc(in.proposals, func(p *proposal) bool { return p.ref == ref })
}

// takeLost queues the open calls again whose block the order has passed by or left out, and returns their
// proposals. If such a block was in fact ordered, in an adopted epoch, or is yet, the repeat is harmless.
// A call that has ended is dropped, or a signer that keeps losing its blocks would ask for rounds for ever.
func (in *intake) takeLost(rounds group.Rounds) (lost []*proposal) {
	in.proposals = slices.DeleteFunc(in.proposals, func(p *proposal) bool {
		if !rounds.Lost(p.ref) {
			return false
		}
		for _, c := range slices.DeleteFunc(slices.Concat(p.batches, p.controlCalls), (*call).finished) {
			in.enqueue(c)
		}
		lost = append(lost, p)
		return true
	})
	return lost
}
