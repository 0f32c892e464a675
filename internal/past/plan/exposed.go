package plan

import (
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/past/oldchange"
)

// A signer of an older program can order what resume.go and renamed.go keep out of a later one's blocks. This
// file tells a signer when it should rather stop the order, until a quorum of later programs is there.

// Exposed reports whether the rules in force could pay a removed key's request, or an id of rules 1 again.
func (t *Treasury) Exposed() bool { return t.resumeWouldPay() || t.screens() }

// ResumeLooms reports whether a vote is pending that [Treasury.Withholds] would have kept out.
func (t *Treasury) ResumeLooms() bool {
	return t.resumeWouldPay() && slices.ContainsFunc(t.Rules().Pending, func(p PendingChange) bool { return p.Change.Action == oldchange.Resume })
}

// Endangers reports whether a block that is not yet ordered is a reason to wait.
//
// A batch is one only if the plan would overrule the older programs, since a wait changes nothing in what its epoch
// derives. They would lose their state by that, and too few would be left to go on, or to restore them.
func (t *Treasury) Endangers(p *Payload) bool {
	screened := func(b *request.Batch) bool {
		answers, _ := t.Screen(b) // a bad page stops the epoch too
		return answers != nil
	}
	return p.Speaks < 4 && (slices.ContainsFunc(p.Approvals, t.Withholds) || t.gate.mayOverrule(t.charter) && slices.ContainsFunc(p.Batches, screened))
}
