package treasury

import (
	"math"

	"quorate/internal/bitcoin"
	"quorate/internal/codec"
	"quorate/internal/request"
	"quorate/internal/treasury/paged"
)

const (
	// RetainedEvents is how many of the latest events can be read. A paid request makes four.
	RetainedEvents = 1 << 25
	eventsInPage   = 1024
)

// Event is a request's new status, or a deposit.
type Event struct {
	Record  request.Record
	Deposit *bitcoin.Coin // if set, Record is empty
}

// Filter selects events.
type Filter struct {
	Requester string // "" is any
	Statuses  uint8  // bit 1<<status selects that status
	Deposits  bool
}

// eventKind is a request's status from Committed to Confirmed, or one of these. It is stored.
type eventKind byte

const (
	deposit           = eventKind(request.Unknown)
	outcome eventKind = eventKind(request.Received) // or Refused: the record says which
)

// An eventRun is one deposit, or the same event for consecutive requests. Requests move through
// their statuses together, so the log costs next to nothing for each.
type eventRun struct {
	kind         eventKind
	first, count uint64
	coin         bitcoin.Coin
}

// eventLog numbers events from 0. A cursor is the number of events before it.
type eventLog struct {
	store *paged.Store
	count uint64
	last  []eventRun // the page that count falls in
	dirty bool

	cached       []eventRun // the full page that was last written or read
	cachedNumber uint64
}

// Cursor returns the cursor after the latest event. Cursors mean the same at every signer.
func (t *Treasury) Cursor() uint64 { return t.events.count }

// Events returns up to limit of the events after a cursor, and the cursor to go on from. A call does
// bounded work, so it may return none though next is less than [Treasury.Cursor]. A cursor that is
// ahead of this signer comes back unchanged.
//
// Only what ordered votes have committed is logged, so every event may be shown at once.
func (t *Treasury) Events(after uint64, f Filter, limit int) (events []Event, next uint64, err error) {
	defer paged.Catch(&err)
	if after < t.events.count-min(t.events.count, RetainedEvents) {
		return nil, after, request.Errorf(request.CodeCursorExpired, "cursor",
			"only the latest %d events are kept; list the requests instead", RetainedEvents)
	}
	next = after
	for budget := scanBudget; next < t.events.count && budget > 0 && len(events) < limit; {
		skip := next % eventsInPage
		for _, run := range t.events.page(next / eventsInPage) {
			i := min(skip, run.count)
			skip, budget = skip-i, budget-1
			if !f.mayWant(run.kind) {
				next += run.count - i
				continue
			}
			for ; i < run.count; i, next, budget = i+1, next+1, budget-1 {
				if len(events) == limit {
					return events, next, nil
				}
				if e := t.event(run, i); f.wants(&e) {
					events = append(events, e)
				}
			}
		}
	}
	return events, next, nil
}

func (t *Treasury) event(run eventRun, i uint64) Event {
	if run.kind == deposit {
		return Event{Deposit: new(run.coin)}
	}
	r := t.records.get(run.first + i)
	return Event{Record: t.describeAt(r, string(r.id), request.Status(run.kind))}
}

func (f Filter) mayWant(kind eventKind) bool {
	if kind == deposit {
		return f.Deposits
	}
	return f.Statuses>>kind&1 == 1 || kind == outcome && f.Statuses>>request.Refused&1 == 1
}

func (f Filter) wants(e *Event) bool {
	return e.Deposit != nil ||
		f.Statuses>>e.Record.Status&1 == 1 && (f.Requester == "" || f.Requester == e.Record.Requester)
}

func (l *eventLog) addRequests(kind eventKind, first, count uint64) {
	for count > 0 {
		n := min(count, eventsInPage-l.count%eventsInPage)
		if i := len(l.last) - 1; i >= 0 && l.last[i].kind == kind && l.last[i].first+l.last[i].count == first {
			l.last[i].count += n
		} else {
			l.last = append(l.last, eventRun{kind: kind, first: first, count: n})
		}
		l.grow(n)
		first, count = first+n, count-n
	}
}

func (l *eventLog) addDeposit(c bitcoin.Coin) {
	l.last = append(l.last, eventRun{kind: deposit, count: 1, coin: c})
	l.grow(1)
}

// grow counts n events that were put in the last page, and turns the page if it is full.
func (l *eventLog) grow(n uint64) {
	number := l.count / eventsInPage
	l.count, l.dirty = l.count+n, true
	if l.count%eventsInPage != 0 {
		return
	}
	l.write(number)
	l.cached, l.cachedNumber, l.last = l.last, number, l.cached[:0]
	if number >= RetainedEvents/eventsInPage {
		l.store.Delete(eventKey(number - RetainedEvents/eventsInPage))
	}
}

func (l *eventLog) page(number uint64) []eventRun {
	if number == l.count/eventsInPage {
		return l.last
	}
	if l.cached == nil || l.cachedNumber != number {
		l.cached, l.cachedNumber = l.read(number), number
	}
	return l.cached
}

func (l *eventLog) write(number uint64) {
	var deposits []bitcoin.Coin
	page := codec.AppendInt(nil, len(l.last))
	for _, run := range l.last {
		if page = append(page, byte(run.kind)); run.kind == deposit {
			deposits = append(deposits, run.coin)
		} else {
			page = appendNumbers(page, run.first, run.count)
		}
	}
	l.store.Set(eventKey(number), bitcoin.AppendCoins(page, deposits))
	l.dirty = false
}

func (l *eventLog) read(number uint64) (runs []eventRun) {
	l.store.Read(eventKey(number), func(r *codec.Reader) {
		runs = readList(r, eventsInPage, 1, func(r *codec.Reader) eventRun {
			kind := eventKind(r.Int(int(request.Confirmed)))
			if kind == deposit {
				return eventRun{count: 1}
			}
			return eventRun{kind: kind, first: uint64(r.Int(math.MaxInt)), count: uint64(r.Int(eventsInPage))}
		})
		deposits, count := bitcoin.ReadCoins(r, eventsInPage), uint64(0)
		for i := range runs {
			if runs[i].kind == deposit && len(deposits) > 0 {
				runs[i].coin, deposits = deposits[0], deposits[1:]
			}
			count += runs[i].count
		}
		if count != min(l.count-number*eventsInPage, eventsInPage) {
			r.Fail("%d events", count)
		}
	})
	return runs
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
