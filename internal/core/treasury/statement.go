package treasury

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

// A statement is read from the events. Each page of them has the balance that each treasury had before its first
// movement there, and each treasury lists those pages. So a statement reads nothing from before its period, and no page
// that is only other treasuries'.

// Period selects a treasury's movements.
type Period struct {
	From, To     request.Time // To is not included; 0 is no end
	After, Until uint64       // cursors
}

func (p Period) endsBefore(cursor uint64, at request.Time) bool {
	return cursor > p.Until || p.To != 0 && at >= p.To
}

func (p Period) beginsAfter(cursor uint64, at request.Time) bool {
	return !p.endsBefore(cursor, at) && (cursor <= p.After || at < p.From)
}

// Statement is the next part of a period. Balances are sums of the treasury's confirmed coins on the ledger,
// without the frozen ones.
type Statement struct {
	Opening, Closing bitcoin.Amount

	FrozenOpening, FrozenClosing bitcoin.Amount

	Rows  []Row
	Next  uint64       // the After of the next part
	More  bool         // there may be one
	Final bool         // there is none, and no later Until would give one
	Began request.Time // if the period starts before the books do: when those did, with the Opening
}

// Row is a deposit, a paid request, or a transaction that pays no request.
type Row struct {
	Cursor      uint64 // after its event
	Kind        string // "deposit", "frozen", or that of a [Transaction]
	ConfirmedAt request.Time
	TxID        bitcoin.TxID
	Vout        uint32
	Amount, Fee bitcoin.Amount
	Change      bitcoin.Amount // of the balance
	Balance     bitcoin.Amount // after it

	FrozenChange, Frozen bitcoin.Amount // likewise, of the sum of frozen coins

	SpeedsUp bitcoin.TxID // as in [Transaction]

	Request *request.Record
	Deposit *Deposit
}

// A shift is what a movement adds to the balance, and to the sum of frozen coins.
type shift struct{ balance, frozen bitcoin.Amount }

// opening is a treasury's balance before its first movement in a page of events.
type opening struct {
	treasury uint32
	balance  bitcoin.Amount
}

// onLedger returns the sum of the treasury's coins, as of the last entry applied.
func (a *account) onLedger() bitcoin.Amount {
	return a.totals.Opening + a.totals.Deposited - a.totals.Paid - a.totals.Fees - a.totals.WrittenOff + a.leaving
}

// outflow returns by how much a template lowers that.
func (a *account) outflow(f *flight) bitcoin.Amount {
	if f.kind == kindReturn {
		return 0
	}
	out := netValue(f.Inputs, pool.Price{})
	for _, kept := range a.unspentOutputs(f, 0) {
		out -= kept
	}
	return out
}

// noteMovement comes just before the event of a deposit or a transaction, and before the balance changes.
func (a *account) noteMovement() {
	if page := &a.events.last; !a.movedInLastPage() {
		page.openings = append(page.openings, opening{a.number, a.onLedger()})
		a.booked.Push(a.events.count / eventsInPage)
		if a.hasScreened {
			a.noteFrozenSum()
		}
	}
}

func (a *account) movedInLastPage() bool {
	if newest, known := a.booked.Newest(); known { // which spares a search of hundreds of openings
		return newest == a.events.count/eventsInPage
	}
	return a.events.last.openingOf(a.number) >= 0
}

// book enters the templates that the ledger has confirmed, before they leave the flights. Their events come
// together, before their requests', so that both make runs.
func (t *Treasury) book(confirmed Span) {
	g := t.group()
	for p, members := range g.flights.pagesOf(Span{confirmed.From, min(confirmed.To, g.flights.next)}) {
		members &^= p.confirmed
		t.warmOwners(p, members, true)
		for ; members != 0; members &= members - 1 {
			i := bits.TrailingZeros64(members)
			t.tell(p.flights[i].Treasury, func(a *account) { a.book(&p.flights[i]) })
			p.confirmedAt[i] = g.books.now
			g.events.add(transaction, p.first+uint64(i), 1)
		}
	}
}

func (a *account) book(f *flight) {
	a.noteMovement()
	a.leaving -= a.outflow(f)
	if f.kind == kindReturn {
		a.bookReturn(f)
	}
}

func (p *eventPage) openingOf(treasury uint32) int {
	return slices.IndexFunc(p.openings, func(o opening) bool { return o.treasury == treasury })
}

// Statement returns about limit rows at most: it doesn't part those of one transaction. A call does bounded work, so it
// may return fewer though there are more. Signers that have reached Until differ at most in Final.
func (a Account) Statement(p Period, limit int) (s Statement, err error) {
	var number uint64 // of the page being read
	defer func() { err = a.aheadOfStatement(err, p, number, limit-len(s.Rows)) }()
	defer paged.Catch(&err)
	b := &a.group.books
	if b.firstEvent > 0 && p.From < b.began && p.After <= b.firstEvent {
		if p.To != 0 && p.To <= b.began { // its balances would be a later day's
			return s, request.Errorf(request.CodeNotFound, "to", "the books begin at %s, after this period: earlier releases kept none", b.began.UTC().Format(time.RFC3339))
		}
		s.Began = b.began
	}
	s.Opening, s.Closing, s.Next = a.onLedger(), a.onLedger(), max(p.After, p.Until)
	s.FrozenOpening, s.FrozenClosing = a.screening.apart.Amount, a.screening.apart.Amount
	firstPage := min(max(p.After/eventsInPage, b.turned.before(p.From)), p.Until/eventsInPage)
	reached, budget := b.now, scatteredRows
pages:
	for number = range a.bookedFrom(firstPage) {
		if budget--; budget < 0 && number*eventsInPage < p.Until {
			s.Next, s.More = number*eventsInPage, true
			return s, nil
		}
		for row := range a.movements(number, p) {
			if len(s.Rows) == 0 {
				s.Opening, s.Closing = row.Balance-row.Change, row.Balance-row.Change
				s.FrozenOpening, s.FrozenClosing = row.Frozen-row.FrozenChange, row.Frozen-row.FrozenChange
			}
			if p.endsBefore(row.Cursor, row.ConfirmedAt) {
				reached = row.ConfirmedAt
				break pages
			}
			if n := len(s.Rows); n >= max(limit, 1) && s.Rows[n-1].Cursor != row.Cursor {
				s.Next, s.More = s.Rows[n-1].Cursor, true
				return s, nil
			}
			s.Rows, s.Closing, s.FrozenClosing = append(s.Rows, row), row.Balance, row.Frozen
		}
	}
	s.Final = p.To != 0 && reached >= p.To
	return s, nil
}

// bookedFrom yields the pages of events that have the treasury's movements, from one on.
func (a *account) bookedFrom(first uint64) iter.Seq[uint64] {
	return a.booked.From(a.booked.Search(func(page uint64) bool { return page >= first }))
}

// movements yields the treasury's rows in a page of events that has some, from the start of a period on.
func (a Account) movements(number uint64, p Period) iter.Seq[Row] {
	page := a.events.page(number)
	at := page.openingOf(a.number)
	if at < 0 {
		paged.Corrupt("page %d of the events has no balance of treasury %d", number, a.number)
	}
	return func(yield func(Row) bool) {
		var rows []Row
		balance, frozen, cursor := page.openings[at].balance, a.frozenBefore(number), number*eventsInPage
		for _, run := range page.runs {
			for i := uint64(0); i < run.count && (run.kind == deposit || run.kind == freezing || run.kind.isTransaction()); i++ {
				var skipped shift
				switch rows = rows[:0]; {
				case cursor+i < a.group.books.firstEvent:
				case run.kind == deposit:
					rows, skipped = a.appendDeposit(rows, page.deposits[run.first+i], p, cursor+i+1)
				case run.kind == freezing:
					rows, skipped = a.appendFreezing(rows, run.first+i, p, cursor+i+1)
				case run.kind == writingOff:
					rows, skipped = a.appendWriteOff(rows, run.first+i, p, cursor+i+1)
				default:
					rows, skipped = a.appendTransaction(rows, run.first+i, p, cursor+i+1)
				}
				balance, frozen = balance+skipped.balance, frozen+skipped.frozen
				for _, row := range rows {
					balance, frozen = balance+row.Change, frozen+row.FrozenChange
					row.Cursor, row.Balance, row.Frozen = cursor+i+1, balance, frozen
					if !yield(row) {
						return
					}
				}
			}
			cursor += run.count
		}
	}
}

// appendDeposit appends its row. If it comes before the period, it only returns how it changed the balance.
func (a Account) appendDeposit(rows []Row, d Deposit, p Period, cursor uint64) (_ []Row, skipped shift) {
	if d.Treasury != a.number {
		return rows, shift{}
	}
	by := shift{balance: d.Amount}
	if _, released := a.findScreened(d.Outpoint); released {
		by.frozen = -d.Amount
	}
	if p.beginsAfter(cursor, d.ConfirmedAt) {
		return rows, by
	}
	return append(rows, Row{
		Kind: "deposit", ConfirmedAt: d.ConfirmedAt, TxID: d.TxID, Vout: d.Index, Amount: d.Amount, Change: d.Amount, FrozenChange: by.frozen, Deposit: new(d),
	}), shift{}
}

// appendTransaction is [Account.appendDeposit] for a template.
func (a Account) appendTransaction(rows []Row, n uint64, p Period, cursor uint64) (_ []Row, skipped shift) {
	s := a.group.logged(n)
	if s.treasury != a.number {
		return rows, shift{}
	}
	fall := func(amount bitcoin.Amount) shift {
		if s.kind == kindReturn {
			return shift{frozen: -amount - s.fee}
		}
		return shift{balance: -amount - s.fee}
	}
	if p.beginsAfter(cursor, s.time) {
		return rows, fall(a.sumOf(n, &s).amount)
	}
	by := fall(s.swept)
	row := Row{Kind: kindNames[s.kind], ConfirmedAt: s.time, TxID: s.txid, Amount: s.swept, Fee: s.fee, Change: by.balance, FrozenChange: by.frozen}
	if len(s.requests) == 0 {
		row.SpeedsUp = a.group.liftedBy(n, &s)
		return append(rows, row), shift{}
	}
	for _, number := range s.requests {
		r := a.records.get(number)
		paid := a.describeAt(r, string(r.id), request.Confirmed)
		a.group.itemize(&paid, r)
		row.TxID, row.Vout, row.Amount, row.Fee, row.Change, row.Request = paid.TxID, paid.Vout, paid.Amount, paid.Fee, -a.paidAway(r)-paid.Fee, &paid
		rows = append(rows, row)
	}
	return rows, shift{}
}
