package replica

import (
	"slices"
	"time"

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

// EventStream is one reader of [Replica.Events].
type EventStream struct {
	Filter treasury.Filter
	Scope  access.Scope

	awaited *eventPage // it may have left [eventPages.kept] by the time that it is read
}

// eventPage is a run of the whole group's events. What an event says never changes.
type eventPage struct {
	after, next uint64 // until the page is read, next is as far as it may go
	filter      treasury.Filter
	isRead      bool
	err         error
	events      []treasury.Event
	treasuries  []uint32 // of each
}

// read returns a stream's part of the next events between two cursors, and the cursor to go on from.
func (ps *eventPages) read(now time.Time, stream *EventStream, after, until uint64) (events []treasury.Event, next uint64, err error) {
	p, f, s := stream.awaited, stream.Filter, stream.Scope
	stream.awaited = nil
	if err := s.CheckWhole(ps.keys); err != nil || after >= until { // a change of policy is no event
		return nil, after, err
	}
	if until-after > farBehind && s.Treasury != request.All && ps.plan.Status().Treasuries > 1 {
		f.Sifted, f.Treasury = true, s.Treasury
	}
	if p == nil || p.after != after {
		p = ps.page(now, after, until, f)
	}
	if !p.isRead {
		stream.awaited = p
		return nil, after, nil
	}
	if p.err != nil {
		return nil, after, p.err
	}
	return p.shownTo(s, ps.keys), p.next, nil
}

// shownTo returns a scope's part of the events, which nobody may change. If that is all of them, it makes no copy.
func (p *eventPage) shownTo(s access.Scope, keys *access.Keys) (events []treasury.Event) {
	shows := func(i int) bool { return s.Reaches(p.treasuries[i]) && s.ShowsEvent(keys, &p.events[i]) }
	leading := 0
	for leading < len(p.events) && shows(leading) {
		leading++
	}
	if leading == len(p.events) {
		return slices.Clip(p.events)
	}
	events = append(events, p.events[:leading]...)
	for i := leading + 1; i < len(p.events); i++ {
		if shows(i) {
			events = append(events, p.events[i])
		}
	}
	return events
}

// page returns one that is kept, or else has a new one read.
func (ps *eventPages) page(now time.Time, after, until uint64, f treasury.Filter) *eventPage {
	for _, p := range ps.kept {
		if p.after == after && p.next <= until && p.filter == f && p.err == nil {
			return p
		}
	}
	p := &eventPage{after: after, next: until, filter: f}
	var events []treasury.Event
	var next uint64
	job := func(v *plan.View) (err error) {
		events, next, err = v.Events(after, until, f, pageEvents)
		return err
	}
	ps.plan.Read(now, job, func(_ time.Time, err error) { p.fill(events, next, err) })
	if len(ps.kept) == keptPages {
		ps.kept = slices.Delete(ps.kept, 0, 1)
	}
	ps.kept = append(ps.kept, p)
	return p
}

func (p *eventPage) fill(events []treasury.Event, next uint64, err error) {
	p.isRead, p.err = true, err
	if err != nil {
		return
	}
	p.events, p.next, p.treasuries = events, next, make([]uint32, len(events))
	for i := range events {
		p.treasuries[i] = access.TreasuryOf(&events[i])
	}
}
