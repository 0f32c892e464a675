package replica

import (
	"sort"

	"quorate/internal/core/attest"
	"quorate/internal/core/group"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// agreement says how much of the plan a quorum is known to derive as this signer does.
type agreement struct {
	plan      *plan.Runner
	outcomes  *group.Outcomes
	forecasts *group.Forecasts

	shown uint64 // the cursor up to which events may be shown
}

// figures are the group's after one epoch.
type figures struct {
	treasury.Overview
	first    treasury.Summary // of treasury 0
	extent   treasury.Extent
	requests uint64
	growing  growingFigures
}

func figuresOf(l *attest.Link[group.Link]) *figures { return l.Data.Figures.(*figures) }

// agreed returns the last epoch that a quorum is known to derive as this signer does. Attestations show
// that first. The treasury's commit point rests on ordered votes, and shows it after a restart.
func (a *agreement) agreed() uint64 {
	return max(a.outcomes.Attested(), a.plan.Status().Committed.Epoch)
}

// signable returns how many templates a quorum has derived.
func (a *agreement) signable() uint64 {
	templates := a.plan.Status().Committed.Templates
	if attested := a.outcomes.Attested(); attested > a.plan.Status().Committed.Epoch && a.outcomes.At(attested) != nil {
		templates = figuresOf(a.outcomes.At(attested)).Totals.Templates
	}
	if foreseen, ok := a.forecasts.Agreed().(*figures); ok {
		templates = max(templates, foreseen.Totals.Templates)
	}
	return templates
}

// cursor returns the cursor after the events that a quorum has derived.
func (a *agreement) cursor() uint64 {
	agreed := a.agreed()
	if agreed >= a.plan.Status().Vote.Epoch {
		a.shown = a.plan.Status().Cursor
	} else if l := a.outcomes.At(agreed); l != nil {
		a.shown = max(a.shown, figuresOf(l).first.Cursor)
	}
	return a.shown
}

// proveOutcome returns the proof that a request is pending, admitted or refused, if its link is still kept.
// A link has only a request's first outcome, so any later one is proved on demand.
func (a *agreement) proveOutcome(r *request.Record) receipt.Proof {
	links := a.outcomes.Links()
	i := sort.Search(len(links), func(i int) bool { return figuresOf(links[i]).requests >= r.Number })
	later := r.Refusal == request.CodeCancelled && !r.Barred() || r.Reviewed && r.Status != request.Pending
	if i == 0 || i == len(links) || later {
		return receipt.Proof{}
	}
	return receipt.Proof{Source: links[i].Source, Index: int(r.Number - figuresOf(links[i-1]).requests - 1)}
}
