package replica

import (
	"container/list"
	"iter"
	"maps"
	"slices"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

const pageEvents = 2000

// waiters holds the calls of [Replica.Await]. It merges two sources: the order's events, and the
// confirmations that a quorum has attested, which come sooner and have proofs. One pass over each
// serves all waiters.
type waiters struct {
	*outbox
	plan          *plan.Runner
	agreement     *agreement
	confirmations *confirmations

	waiting  map[uint64]*list.List // of place, by request; none is empty
	cursor   uint64                // of the events that they have been told of
	position uint64                // and of the confirmations
	refusals uint64                // how many the treasury had at that cursor
	reading  bool                  // a job is reading the events after that cursor
	reviewed int                   // waiters that want only the end of a review
	eager    int                   // waiters that want a status before confirmed
}

// place is one request of one waiter.
type place struct {
	*waiter
	index int
}

type waiter struct {
	want    request.Status
	records []request.Record
	places  []*list.Element // by record; nil once it waits no more
	left    int
	done    func([]request.Record, error) // nil once called
}

func (ws *waiters) finish(w *waiter, records []request.Record, err error) {
	if done := w.done; done != nil {
		ws.end(w)
		done(records, err)
	}
}

func (ws *waiters) end(w *waiter) {
	if w.done != nil && w.want < request.Confirmed {
		if ws.eager--; w.want == request.Received {
			ws.reviewed--
		}
	}
	w.done = nil
}

// add takes a waiter whose records are as they stand now.
func (ws *waiters) add(w *waiter) {
	if w.want < request.Confirmed {
		if ws.eager++; w.want == request.Received {
			ws.reviewed++
		}
	}
	if len(ws.waiting) == 0 {
		chain, status := ws.confirmations.chain, ws.plan.Status()
		ws.waiting, ws.position = map[uint64]*list.List{}, max(chain.Attested(), chain.Links()[0].Height)
		ws.cursor, ws.refusals = status.Cursor, status.Refusals
	}
	w.places = make([]*list.Element, len(w.records))
	for i := range w.records {
		record := &w.records[i]
		paid, found := ws.confirmations.find(record.Number, min(ws.position, ws.plan.Status().Position))
		if paid.Proof.Source != nil {
			*record = paid
		}
		unproved := found && paid.Proof.Source == nil && w.want == request.Confirmed // for a moment
		if record.Status < w.want || unproved {
			if ws.waiting[record.Number] == nil {
				ws.waiting[record.Number] = list.New()
			}
			w.places[i] = ws.waiting[record.Number].PushBack(place{w, i})
			w.left++
		}
	}
	if w.left == 0 {
		ws.finish(w, w.records, nil)
	}
}

// awaitEvents reports whether some waiter wants a status that only the order's events show.
func (ws *waiters) awaitEvents() bool { return ws.eager > 0 }

// remove takes no longer for the other waiters that want the same requests.
func (ws *waiters) remove(w *waiter) {
	if w.done == nil {
		return
	}
	ws.end(w)
	for i, at := range w.places {
		if at != nil {
			ws.drop(place{w, i})
		}
	}
}

func (ws *waiters) drop(p place) {
	number := p.records[p.index].Number
	places := ws.waiting[number]
	places.Remove(p.places[p.index])
	if p.places[p.index] = nil; places.Len() == 0 {
		delete(ws.waiting, number)
	}
}

// placesOf yields a request's places, oldest first. The one in hand may be dropped.
func (ws *waiters) placesOf(number uint64) iter.Seq[place] {
	return func(yield func(place) bool) {
		var at *list.Element
		if places := ws.waiting[number]; places != nil {
			at = places.Front()
		}
		for at != nil {
			p := at.Value.(place)
			if at = at.Next(); !yield(p) {
				return
			}
		}
	}
}

// wakeUp tells the waiters what has happened since the last call.
func (ws *waiters) wakeUp(now time.Time) {
	for len(ws.waiting) > 0 && !ws.reading && ws.cursor < ws.plan.Status().Cursor {
		ws.readEvents(now)
	}
	if base := ws.confirmations.chain.Links()[0].Height; len(ws.waiting) > 0 && ws.position < base {
		ws.position = base
		ws.readRecords(now)
	}
	if len(ws.waiting) == 0 {
		return
	}
	if err := ws.tellConfirmations(); err != nil {
		ws.fail(ws.ReadFailed(err))
	}
}

// readEvents tells the waiters of the next page. One that joins meanwhile needs none of it, since its records are no older.
func (ws *waiters) readEvents(now time.Time) {
	status, after := ws.plan.Status(), ws.cursor
	// These rest on ordered votes, so they needn't wait for the cursor that a quorum has derived.
	filter := treasury.Filter{Statuses: 1<<request.Committed | 1<<request.Submitted, Bare: true}
	if ws.reviewed > 0 { // to select admissions costs a read of every new request
		filter.Statuses |= 1 << request.Received
	}
	if status.Refusals != ws.refusals { // a cancel is one; to select them costs a read of every new request
		filter.Statuses |= 1 << request.Refused
	}
	var events []treasury.Event
	var next uint64
	job := func(v *plan.View) (err error) {
		events, next, err = v.Events(after, status.Cursor, filter, pageEvents)
		return err
	}
	ws.reading = true
	ws.plan.Read(now, job, func(_ time.Time, err error) {
		ws.reading = false
		if err != nil {
			ws.fail(ws.ReadFailed(err))
			return
		}
		ws.cursor = max(ws.cursor, next)
		if ws.cursor == status.Cursor {
			ws.refusals = status.Refusals
		}
		for _, e := range events {
			ws.tell(e.Record)
		}
	})
}

func (ws *waiters) tellConfirmations() error {
	for ws.position < ws.confirmations.chain.Attested() {
		position, records, err := ws.confirmations.after(ws.position, access.Everything)
		if err != nil {
			return err
		}
		if position == ws.position { // the rest waits for the end of a loan
			break
		}
		ws.position = position
		for _, record := range records {
			ws.tell(record)
		}
	}
	return nil
}

// readRecords makes up for entries that the chain has no links for.
func (ws *waiters) readRecords(now time.Time) {
	numbers := slices.Sorted(maps.Keys(ws.waiting))
	var records []request.Record
	job := func(v *plan.View) error {
		for _, number := range numbers {
			record, err := v.Request(number)
			if err != nil {
				return err
			}
			records = append(records, record)
		}
		return nil
	}
	ws.plan.Read(now, job, func(_ time.Time, err error) {
		for _, record := range records {
			ws.tell(record)
		}
		if err != nil {
			ws.fail(ws.ReadFailed(err))
		}
	})
}

func (ws *waiters) tell(record request.Record) {
	for p := range ws.placesOf(record.Number) {
		if record.Status < p.want {
			continue
		}
		ws.drop(p)
		p.records[p.index] = record
		if p.left--; p.left == 0 {
			ws.finish(p.waiter, p.records, nil)
		}
	}
}

func (ws *waiters) fail(err error) {
	for _, number := range slices.Sorted(maps.Keys(ws.waiting)) {
		for p := range ws.placesOf(number) {
			ws.finish(p.waiter, nil, err)
		}
	}
	ws.waiting = nil
}
