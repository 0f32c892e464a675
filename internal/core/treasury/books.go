package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// The books say when things happened and what they cost. No outcome or template depends on them.
//
//	booktime.go   the time that they go by
//	witnesses.go  the clocks that an entry of the ledger waits for
//	dates.go      when each request was received
//	settled.go    each confirmed template's kind, fee and time
//	statement.go  a treasury's movements of money over a period
//	history.go    the changes of rules, and firstpolicy.go what they began from
//	removed.go    the keys that they removed
//	lifted.go     which transaction each child speeds up
//	screened.go   each deposit that was frozen, and what became of it
//	reject.go     who rejected a request, and why

// The parts of [spaceBooks].
const (
	partSettled = iota
	partReceived
	partTurned
	partChanged
	partHistory
	partBooks
	partRemoved
	partFirstPolicies
	partRollCall
	partCheckTimer
	partVetoes
	partLifted
	partScreened
	partScreenedCoins
	partFrozenSums
	partWriteOffs
)

var booksKey = paged.Key{Space: spaceBooks, Part: partBooks}

// books is the group's part of them.
//
// The epoch that records a request may have only its own block's clock from after an idle spell, and that may be a
// liar's. So a request or a change of rules is dated by the epoch that commits it, whose votes bring a quorum's clocks.
type books struct {
	now        request.Time // never falls, so a period that it has passed gains no rows
	began      request.Time // the first epoch's
	firstEvent uint64       // those before it are an earlier plan's
	received   dates        // of the requests
	turned     dates        // of the pages of events: when each became full
	changes    uint64       // of rules, in all treasuries
	changed    dates        // of those
	undated    []undated    `state:"shared"` // oldest first

	before undated // the counts when the present epoch began

	settled *pageCache[[]settlement] `state:"shared"`
	sums    *paidSums                `state:"shared"`
}

// undated is an epoch's new requests and changes, until it is committed.
type undated struct {
	epoch             uint64
	requests, changes uint64 // how many there were after it
	events            uint64 // and before it
}

// newBooks begins them after so many requests and events.
func newBooks(s *paged.Store, requests, events uint64) books {
	return books{
		firstEvent: events, received: newDates(s, partReceived, requests), turned: newDates(s, partTurned, events/eventsInPage),
		changed: newDates(s, partChanged, 0), settled: new(pageCache[[]settlement]), sums: new(paidSums),
	}
}

// openBooks follows an epoch's clocks and votes.
func (g *group) openBooks() {
	b := &g.books
	if g.keepBooksTime(); b.began == 0 {
		b.began = b.now
	}
	for ; len(b.undated) > 0 && b.undated[0].epoch <= g.committed().Epoch && !g.awaitsTime(); b.undated = b.undated[1:] {
		b.received.extend(b.undated[0].requests, b.now)
		b.changed.extend(b.undated[0].changes, b.now)
	}
	b.before = undated{g.epoch, g.records.count, b.changes, g.events.count}
}

// closeBooks ends an epoch that has extended the chain of votes, if it had to.
func (g *group) closeBooks() {
	b := &g.books
	b.turned.extend(g.events.count/eventsInPage, b.now)
	if g.records.count == b.before.requests && b.changes == b.before.changes {
		return
	}
	next := undated{g.vote().Epoch, g.records.count, b.changes, b.before.events}
	if n := len(b.undated); n == maxMarks { // the last then waits for this epoch too
		next.events, b.undated = b.undated[n-1].events, paged.Writable(b.received.store, b.undated)[:n-1]
	}
	b.undated = append(b.undated, next)
}

// DatedCursor returns the cursor up to which every event has its times. An event must read the same at every signer,
// so a later one is not to be shown yet.
func (t *Treasury) DatedCursor() uint64 {
	if undated := t.group().books.undated; len(undated) > 0 {
		return undated[0].events
	}
	return t.Cursor()
}

// Itemize gives a record the figures that go with its status, as far as the order has come.
func (t *Treasury) Itemize(d *request.Record) (err error) {
	defer paged.Catch(&err)
	if d.Number != 0 && d.Number <= t.Requests() {
		t.group().itemize(d, t.group().records.get(d.Number))
	}
	return nil
}

// itemize is for reads only. It may need old pages, which an epoch must not.
func (g *group) itemize(d *request.Record, r record) {
	d.ReceivedAt, d.Itemized = g.books.received.of(r.number-1), r.number <= g.books.received.count
	if d.Status < request.Committed || d.Status == request.Refused || r.number <= g.charter.Predecessor.Requests || r.adopted() {
		return
	}
	if f := g.flights.get(r.template()); f != nil {
		d.Fee, d.Itemized = feeShare(feeOf(f), len(f.payees), r.vout()), d.Itemized && d.Status != request.Confirmed
	} else if share, at, known := g.settledShare(r.template(), r.vout()); known {
		if d.Fee = share; d.Status == request.Confirmed {
			d.ConfirmedAt = at
		}
	}
}

func (b *books) save(s *paged.Store) {
	page := appendNumbers(nil, uint64(b.now), uint64(b.began), b.firstEvent, b.changes)
	page = codec.AppendInt(b.changed.save(b.turned.save(b.received.save(page))), len(b.undated))
	for _, u := range b.undated {
		page = appendNumbers(page, u.epoch, u.requests, u.changes, u.events)
	}
	s.Set(booksKey, page)
}

// loadBooks needs the records and the events to be loaded. A state that was just converted has no books yet.
func (g *group) loadBooks() {
	s, b := g.records.store, &g.books
	*b = newBooks(s, g.records.count, g.events.count)
	page := s.Find(booksKey)
	if page == nil {
		return
	}
	paged.Decode(booksKey, page, func(r *codec.Reader) {
		b.now, b.began, b.firstEvent, b.changes = readTime(r), readTime(r), r.Uvarint(), r.Uvarint()
		b.received.load(r)
		b.turned.load(r)
		b.changed.load(r)
		b.undated = readList(r, maxMarks, 3, func(r *codec.Reader) undated { return undated{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()} })
	})
}
