package replica

import (
	"slices"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// keptPages is how many different reads of the events are remembered.
const keptPages = 4

// A stream that is farBehind, in events, shares its pages with no other. So it reads only its own treasury's.
const farBehind = 1 << 14

// eventPages lets streams share the reading of events. Those that keep up all ask for the same page, in the
// same turn, and each record is then read once however many streams there are.
type eventPages struct {
	plan *plan.Runner
	keys *access.Keys
	kept []*eventPage // oldest first
}

// eventPage is a run of the whole group's events. What an event says never changes.
type eventPage struct {
	after, next uint64
	filter      treasury.Filter
	events      []treasury.Event
	treasuries  []uint32 // of each
}

// read returns a scope's part of the next events between two cursors, and the cursor to go on from.
func (ps *eventPages) read(after, until uint64, f treasury.Filter, s access.Scope) (events []treasury.Event, next uint64, err error) {
	if err := s.CheckWhole(ps.keys); err != nil || after >= until { // a change of policy is no event
		return nil, after, err
	}
	if until-after > farBehind && s.Treasury != request.All && ps.plan.Status().Treasuries > 1 {
		f.Sifted, f.Treasury = true, s.Treasury
	}
	p, err := ps.page(after, until, f)
	if err != nil {
		return nil, after, err
	}
	for i, n := range p.treasuries {
		if e := &p.events[i]; s.Reaches(n) && s.ShowsEvent(ps.keys, e) {
			events = append(events, *e)
		}
	}
	return events, p.next, nil
}

func (ps *eventPages) page(after, until uint64, f treasury.Filter) (p *eventPage, err error) {
	for _, p := range ps.kept {
		if p.after == after && p.next <= until && p.filter == f {
			return p, nil
		}
	}
	p = &eventPage{after: after, filter: f}
	if p.events, p.next, err = ps.plan.Treasury().Events(after, until, f, pageEvents); err != nil {
		return nil, err
	}
	p.treasuries = make([]uint32, len(p.events))
	for i := range p.events {
		p.treasuries[i] = access.TreasuryOf(&p.events[i])
	}
	if len(ps.kept) == keptPages {
		ps.kept = slices.Delete(ps.kept, 0, 1)
	}
	ps.kept = append(ps.kept, p)
	return p, nil
}
