package client

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// readAhead is how many lines a source may be ahead of the cursor. A liar that keeps the others
// waiting is noticed unless it lets about this many through in each quietLimit.
const readAhead = 8192

// happening is an event in a form that compares.
type happening struct {
	request     word
	deposit     Deposit
	isDeposit   bool
	transaction Transaction       // if it has a txid
	uncredited  UncreditedPayment // if it has a coin
}

func (h *happening) event() Event {
	if h.transaction.TxID != "" {
		return Event{Transaction: new(h.transaction)}
	}
	if h.uncredited.Coin != "" {
		return Event{Uncredited: new(h.uncredited)}
	}
	if h.isDeposit {
		return Event{Deposit: new(h.deposit)}
	}
	return Event{Request: new(h.request.result())}
}

// item is one line of a stream: an event and its number, or a cursor.
type item struct {
	at      uint64
	what    *happening // nil for a cursor
	behind  bool       // a cursor after which the signer has yet to read old events
	arrived time.Time
}

// eventLine is a line as a signer sends it.
type eventLine struct {
	wire.NumberedEvent
	Behind bool `json:"behind"`
}

// pending reports whether the item is an event after the cursor.
func (it item) pending(cursor uint64) bool { return it.what != nil && it.at > cursor }

func (it item) same(event item) bool {
	return it.at == event.at && it.what != nil && *it.what == *event.what
}

// itemOf reads a line that follows the number after.
func itemOf(line *eventLine, after uint64) (item, error) {
	it := item{at: line.Sequence, arrived: time.Now()}
	switch {
	case line.Error != nil:
		return it, tame(line.Error)
	case line.Cursor != nil:
		it.at, it.behind = max(*line.Cursor, after), line.Behind
	case it.at <= after:
		return it, errMisfit
	case line.Deposit != nil:
		it.what = &happening{deposit: *line.Deposit, isDeposit: true}
	case line.Transaction != nil && line.Transaction.TxID != "":
		it.what = &happening{transaction: *line.Transaction}
	case line.Uncredited != nil && line.Uncredited.Coin != "":
		it.what = &happening{uncredited: *line.Uncredited}
	case line.Request != nil:
		it.what = &happening{request: wordOf(line.Request)}
	default:
		return it, errMisfit
	}
	return it, nil
}

// source is one signer's stream of events.
type source struct {
	signer int
	era    *era
	cancel context.CancelFunc
	items  chan item
	err    error // why it ended; set before items closes

	last  item // the latest that was taken from items
	claim item // an earlier one, kept until the cursor has reached it
	spoke bool // since the caller was last told the cursor
}

func (m *matcher) open(signer int) *source {
	ctx, cancel := context.WithCancel(m.ctx)
	e := m.c.endpoint(signer)
	s := &source{signer: signer, era: e.era, cancel: cancel, items: make(chan item, readAhead)}
	after := m.cursor
	question := message{path: "events", query: m.filter.values(after)}
	go func() {
		defer wake(m.news)
		defer close(s.items)
		busy := false
		s.err = listen(ctx, m.c, e, question, wire.MaxEventLine, func(text []byte, p *pulse) error {
			line := new(eventLine)
			if err := unmarshal(text, line); err != nil {
				return broken(err)
			}
			it, err := itemOf(line, after)
			if err != nil {
				return err
			}
			s.put(ctx, it, p)
			wake(m.news)
			if it.what == nil {
				p.beat(busy)
			}
			after, busy = it.at, it.what != nil
			return nil
		})
	}()
	return s
}

func (s *source) put(ctx context.Context, it item, p *pulse) {
	if len(s.items) == cap(s.items) {
		p.stop() // the wait is not this signer's fault
		defer p.beat(false)
	}
	select {
	case s.items <- it:
	case <-ctx.Done():
	}
}

// advance takes items until it has an event after the cursor. It reports false if the stream has ended.
func (s *source) advance(cursor uint64) bool {
	for left := readAhead; left > 0 && !s.last.pending(cursor); left-- {
		select {
		case it, open := <-s.items:
			if !open {
				return false
			}
			s.last, s.spoke = it, true
		default:
			left = 0
		}
	}
	if s.claim.at <= cursor {
		s.claim = s.last
	}
	return true
}

// idle reports whether the source has just said that it is at the cursor or past it, and has nothing more.
func (s *source) idle(cursor uint64) bool {
	return s.spoke && s.last.at >= cursor && !s.last.pending(cursor) && !s.last.behind
}

// clear returns the number up to which the source has no event after the cursor.
func (s *source) clear(cursor uint64) uint64 {
	if s.last.pending(cursor) {
		return s.last.at - 1
	}
	return s.last.at
}

func (f Filter) values(after uint64) url.Values {
	v := url.Values{"after": {strconv.FormatUint(after, 10)}, "deposits": {strconv.FormatBool(f.Deposits)}, "numbered": {"true"}}
	if f.Requester != "" {
		v.Set("requester", f.Requester)
	}
	if f.Transactions {
		v.Set("transactions", "true")
	}
	if f.Uncredited {
		v.Set("uncredited", "true")
	}
	if f.Listings != nil {
		v.Set("listings", strconv.FormatUint(f.Listings.Digest, 10))
	}
	if f.Treasuries != nil {
		v.Set("covers", strconv.FormatUint(uint64(request.CoverageOf(f.Treasuries...)), 10))
	}
	var without []string
	for _, n := range f.Without {
		without = append(without, strconv.FormatUint(uint64(n), 10))
	}
	if without != nil {
		v.Set("without", strings.Join(without, ","))
	}
	var names []string
	for _, status := range f.Statuses {
		names = append(names, status.String())
	}
	if f.Statuses != nil {
		v.Set("status", cmp.Or(strings.Join(names, ","), "none"))
	}
	return v
}
