package treasury

import (
	"bytes"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

const eventsInPage = 1024

var errCursorExpired = request.Errorf(request.CodeCursorExpired, "cursor",
	"an earlier release dropped those events; list the requests instead")

// Event is a request's new status, a deposit, a confirmed transaction, or a payment to a closed wallet.
type Event struct {
	Record      request.Record
	Deposit     *Deposit     // if set, Record is empty
	Transaction *Transaction // likewise
	Uncredited  *Uncredited  // likewise
	Cursor      uint64       // the one just after this event
}

// Filter selects events.
type Filter struct {
	Requester    string // "" is any
	Statuses     uint8  // bit 1<<status selects that status
	Deposits     bool
	Transactions bool
	Uncredited   bool
	Bare         bool // requests come without their figures, which saves reading those
	Sifted       bool // only the events of Treasury
	Treasury     uint32
}

// eventKind is a request's [request.Status.Stored] from Committed to Confirmed, or one of these. It is stored.
type eventKind byte

const (
	deposit      eventKind = 0
	outcome      eventKind = 1  // Pending, Received or Refused: the record says which
	cancellation eventKind = 5  // or an expiry
	admission    eventKind = 15 // of a request that was pending
	transaction  eventKind = 14 // the ledger has confirmed a template
	freezing     eventKind = 13 // of a deposit; only statements show it
	writingOff   eventKind = 12 // of some coins; it is shown like a transaction
	uncrediting  eventKind = 11 // of a payment to a closed wallet

	kindBits = 4
)

func (kind eventKind) isTransaction() bool { return kind == transaction || kind == writingOff }

// An eventRun is the same event for consecutive requests or templates, or for consecutive deposits of its page.
// Requests move through their statuses together, so the log costs next to nothing for each.
type eventRun struct {
	kind         eventKind
	first, count uint64
}

type eventPage struct {
	runs     []eventRun
	deposits []Deposit `state:"shared"`
	openings []opening `state:"shared"` // see statement.go
}

// eventLog keeps events for ever, numbered from 0. A cursor is the number of events before it.
type eventLog struct {
	store *paged.Store
	count uint64
	last  eventPage // the page that count falls in
	dirty bool

	outcomes uint64 // the requests whose first outcome is logged, or was a predecessor's

	cached       eventPage `state:"shared"` // the full page that was last written or read
	cachedNumber uint64
}

// Cursor returns the cursor after the latest event. Cursors mean the same at every signer.
func (t *Treasury) Cursor() uint64 { return t.group().events.count }

// logOutcomes logs the first outcomes that it has yet to, of the requests up to a number.
func (l *eventLog) logOutcomes(last uint64) {
	l.add(outcome, l.outcomes+1, last-l.outcomes)
	l.outcomes = last
}

// log adds a later outcome of a request, which may have been recorded in this very epoch.
func (a *account) log(kind eventKind, number uint64) {
	a.events.logOutcomes(a.records.count)
	a.events.add(kind, number, 1)
}

// statusOf returns the status that such an event gives a request.
func (kind eventKind) statusOf(r *record) request.Status {
	switch {
	case kind == admission:
		return request.Received
	case kind == outcome && r.marked(markReviewed):
		return request.Pending
	}
	return request.StatusOf(byte(kind))
}

// Events returns up to limit of the events between two cursors, and the cursor to go on from. A call
// does bounded work, so it may return none though next is less than until. If after is beyond until,
// or ahead of this signer, it comes back unchanged.
//
// An outcome is logged in the epoch that decides it. So until must be a cursor that a quorum has
// voted for, if the events are to be shown.
func (t *Treasury) Events(after, until uint64, f Filter, limit int) (events []Event, next uint64, err error) {
	var only *sieve
	defer func() { err = only.aheadOfEvents(err, next, until) }()
	defer paged.Catch(&err)
	if page := after / eventsInPage; page < t.group().books.firstEvent/eventsInPage && t.store.Find(eventKey(page)) == nil {
		return nil, after, errCursorExpired
	}
	if f.Sifted && f.Treasury < t.Treasuries() {
		only = &sieve{Account: Account{t.peek(f.Treasury), t.group()}}
	}
	next, until = after, min(until, t.group().events.count)
	rare := t.group().rareOutcomes(f)
	for budget := scanBudget; next < until && budget > 0 && len(events) < limit; {
		page, skip := t.group().events.page(next/eventsInPage), next%eventsInPage
		budget -= recordsInPage // as much as for a page of records
		for _, run := range page.runs {
			i := min(skip, run.count)
			skip -= i
			if !f.mayWant(run.kind) || rare.rulesOut(run) {
				next = min(next+run.count-i, until)
				continue
			}
			for ; i < run.count; i, next, budget = i+1, next+1, budget-1 {
				own := only.skip(&page, run, i)
				if i, next = own, min(next+own-i, until); len(events) == limit || next == until {
					return events, next, nil
				}
				if i == run.count {
					break
				}
				if e := t.event(page, run.kind, run.first+i); f.wants(&e) {
					if e.Cursor = next + 1; e.Record.Number != 0 && !f.Bare {
						t.group().itemize(&e.Record, t.group().records.get(e.Record.Number))
					}
					events = append(events, e)
				}
			}
		}
	}
	return events, next, nil
}

func (t *Treasury) event(page eventPage, kind eventKind, number uint64) Event {
	if kind == deposit {
		return Event{Deposit: new(page.deposits[number])}
	}
	if kind == transaction {
		return Event{Transaction: t.transaction(number)}
	}
	if kind == uncrediting {
		return Event{Uncredited: t.group().readLate(partUncredited, number)}
	}
	if kind == writingOff {
		return Event{Transaction: t.group().writtenOff(number)}
	}
	r := t.group().records.get(number)
	return Event{Record: t.ownerOf(r.requester).describeAt(r, string(r.id), kind.statusOf(&r))}
}

func (f Filter) mayWant(kind eventKind) bool {
	if kind == freezing {
		return false
	}
	if kind == deposit {
		return f.Deposits
	}
	if kind == uncrediting {
		return f.Uncredited
	}
	if kind.isTransaction() {
		return f.Transactions
	}
	return f.Statuses>>kind.statusOf(&record{})&1 == 1 || kind == outcome && f.Statuses&(1<<request.Pending|1<<request.Refused) != 0
}

func (f Filter) wants(e *Event) bool {
	return e.Deposit != nil || e.Transaction != nil || e.Uncredited != nil ||
		f.Statuses>>e.Record.Status&1 == 1 && (f.Requester == "" || f.Requester == e.Record.Requester)
}

func (l *eventLog) add(kind eventKind, first, count uint64) {
	for count > 0 {
		n := min(count, eventsInPage-l.count%eventsInPage)
		runs := l.last.runs
		if i := len(runs) - 1; i >= 0 && runs[i].kind == kind && runs[i].first+runs[i].count == first {
			runs[i].count += n
		} else {
			l.last.runs = append(runs, eventRun{kind, first, n})
		}
		l.grow(n)
		first, count = first+n, count-n
	}
}

// grow counts n events that were put in the last page, and turns the page if it is full.
func (l *eventLog) grow(n uint64) {
	number := l.count / eventsInPage
	l.count, l.dirty = l.count+n, true
	if l.count%eventsInPage != 0 {
		return
	}
	l.write(number)
	l.cached, l.cachedNumber, l.last = l.last, number, l.emptyPage()
}

// emptyPage returns one to follow the last. It takes the memory of the cached page, which the last is about to
// replace. A trial must not, since undoing it brings that page back.
func (l *eventLog) emptyPage() eventPage {
	if !l.store.Trying() {
		return eventPage{l.cached.runs[:0], l.cached.deposits[:0], l.cached.openings[:0]}
	}
	p := &l.last
	return eventPage{make([]eventRun, 0, len(p.runs)*5/4), make([]Deposit, 0, len(p.deposits)*5/4), make([]opening, 0, len(p.openings)*5/4)}
}

func (l *eventLog) page(number uint64) eventPage {
	if number == l.count/eventsInPage {
		return l.last
	}
	if l.cached.runs == nil || l.cachedNumber != number {
		l.cached, l.cachedNumber = l.read(number), number
	}
	return l.cached
}

// write stores a page behind a zero, with which none of plans 1 to 4 begins. A run's start is a step from where the
// last of its kind ended.
func (l *eventLog) write(number uint64) {
	l.store.Write(eventKey(number), func(dst []byte) []byte {
		var ends [1 << kindBits]uint64
		dst = codec.AppendInt(append(dst, 0), len(l.last.runs))
		for _, run := range l.last.runs {
			dst = appendStep(codec.AppendUvarint(dst, run.count<<kindBits|uint64(run.kind)), run.first, ends[run.kind])
			ends[run.kind] = run.first + run.count
		}
		dst = codec.AppendInt(dst, len(l.last.openings))
		for _, o := range l.last.openings {
			dst = appendNumbers(dst, uint64(o.treasury), uint64(o.balance))
		}
		return dst
	})
	l.writeDeposits(number)
	l.dirty = false
}

func (l *eventLog) read(number uint64) (page eventPage) {
	l.store.Read(eventKey(number), func(r *codec.Reader) {
		if page = readEventPage(r); r.Err() != nil {
			return
		}
		var events, deposits uint64
		for _, run := range page.runs {
			if events += run.count; run.kind == deposit {
				deposits = max(deposits, min(run.first, eventsInPage)+run.count)
			}
		}
		if deposits > 0 && page.deposits == nil && r.Err() == nil {
			page.deposits = l.readDeposits(number)
		}
		if events != min(l.count-number*eventsInPage, eventsInPage) || deposits != uint64(len(page.deposits)) {
			r.Fail("%d events, of which %d are deposits", events, deposits)
		}
	})
	return page
}

func readEventPage(r *codec.Reader) (page eventPage) {
	if !bytes.HasPrefix(r.Peek(), []byte{0}) {
		return readOldEventPage(r)
	}
	r.Take(1)
	var ends [1 << kindBits]uint64
	page.runs = readList(r, eventsInPage, 2, func(r *codec.Reader) eventRun {
		both := r.Int((eventsInPage+1)<<kindBits - 1)
		kind := eventKind(both % len(ends))
		run := eventRun{kind, readStep(r, ends[kind]), uint64(both >> kindBits)}
		ends[kind] = run.first + run.count
		return run
	})
	page.openings = readList(r, eventsInPage, 2, func(r *codec.Reader) opening {
		return opening{uint32(r.Int(charter.MaxTreasuries)), bitcoin.Amount(r.Uvarint())}
	})
	return page
}

// readOldEventPage reads a page of plans 1 to 4, which holds its deposits too.
func readOldEventPage(r *codec.Reader) (page eventPage) {
	page.runs = readList(r, eventsInPage, 3, func(r *codec.Reader) eventRun {
		return eventRun{eventKind(r.Int(int(cancellation))), r.Uvarint(), uint64(r.Int(eventsInPage))}
	})
	for _, c := range bitcoin.ReadCoins(r, eventsInPage) {
		page.deposits = append(page.deposits, Deposit{Coin: c})
	}
	return page
}

func (l *eventLog) save(dst []byte) []byte {
	if l.dirty {
		l.write(l.count / eventsInPage)
	}
	return appendNumbers(dst, l.count)
}

func (l *eventLog) load(head *codec.Reader) {
	if l.count = head.Uvarint(); l.count%eventsInPage != 0 {
		l.last = l.read(l.count / eventsInPage)
	}
}

func eventKey(page uint64) paged.Key { return paged.Key{Space: spaceEvents, Page: page} }
