package treasury

import (
	"iter"
	"math/bits"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

// Flights is a table of the templates that are planned and not yet confirmed. It is for use by one goroutine.
type Flights struct {
	flights *flights
	byID    txidIndex
}

// FlightsCopy changes only when it is given [FlightNews]. It shares nothing with its [Treasury] but the templates,
// which never change once they are planned. So one goroutine may use it while another applies epochs.
type FlightsCopy struct{ Flights }

// FlightNews is what one epoch did to the templates in flight. It never changes.
type FlightNews struct {
	planned   Span
	lists     []*flightList // that hold those
	confirmed []Span
	submitted []pageMarks // of at least those pages in which they have changed
}

// pageMarks is a set of the templates in the page that begins with first.
type pageMarks struct{ first, set uint64 }

// CopyFlights returns a table that keeps to the present state, until it is given the news of each later epoch.
func (t *Treasury) CopyFlights() *FlightsCopy {
	own := t.flights
	copied := &flights{next: own.next, count: own.count}
	for _, p := range own.pages {
		copied.addPage(&flightPage{flightList: p.flightList, first: p.first, submitted: p.submitted, confirmed: p.confirmed})
	}
	return &FlightsCopy{Flights{flights: copied}}
}

// FlightNews is for the outcome of the last epoch. No flush may have followed that.
func (t *Treasury) FlightNews(out *Outcome) FlightNews {
	news := FlightNews{planned: out.Planned, confirmed: out.Confirmed}
	for p := range t.flights.pagesOf(out.Planned) {
		news.lists = append(news.lists, p.flightList)
	}
	for _, p := range t.flights.changed {
		if p.submitted&^p.confirmed != 0 {
			news.submitted = append(news.submitted, pageMarks{p.first, p.submitted})
		}
	}
	return news
}

// Follow takes the news of the next epoch.
func (x *FlightsCopy) Follow(news FlightNews) {
	fs := x.flights
	invariant.Assert(news.planned.From == fs.next, "a copy of the flights hears of every epoch")
	first := fs.next - fs.next%flightsInPage
	for _, list := range news.lists {
		if fs.page(first) == nil {
			fs.addPage(&flightPage{flightList: list, first: first})
		}
		first += flightsInPage
	}
	fs.next = news.planned.To
	fs.count += news.planned.To - news.planned.From
	for _, marks := range news.submitted {
		fs.page(marks.first).submitted = marks.set
	}
	for _, s := range news.confirmed {
		x.confirm(s)
	}
	if fs.count == 0 && len(x.byID.slots) > idleSlots {
		x.byID = txidIndex{guess: x.byID.guess}
	}
}

// idleSlots is the most that the index of an empty copy keeps, since a process may hold hundreds of quiet groups.
const idleSlots = 8 * flightsInPage

func (x *FlightsCopy) confirm(s Span) {
	fs := x.flights
	for n := s.From; n < s.To; n += flightsInPage - n%flightsInPage {
		i, found := fs.search(n)
		invariant.Assert(found, "only a template in flight is confirmed")
		p := fs.pages[i]
		members := p.members(s)
		p.confirmed |= members
		fs.count -= uint64(bits.OnesCount64(members))
		if p.done() {
			fs.pages, fs.order = shiftOut(fs.pages, i), shiftOut(fs.order, i)
			p.flightList = nil // the lists' memory may keep the page for a while
		}
	}
}

// Template returns a template that is planned and not yet confirmed. Any goroutine may read it.
func (x *Flights) Template(n uint64) (*bitcoin.Template, bool) {
	if f := x.flights.get(n); f != nil {
		return &f.Template, true
	}
	return nil, false
}

// TemplateID returns the txid of a template that is planned and not yet confirmed.
func (x *Flights) TemplateID(n uint64) (bitcoin.TxID, bool) {
	if f := x.flights.get(n); f != nil {
		return f.txid, true
	}
	return bitcoin.TxID{}, false
}

// TemplateByID undoes [Flights.TemplateID].
func (x *Flights) TemplateByID(txid bitcoin.TxID) (n uint64, ok bool) {
	return x.byID.find(x.flights, txid)
}

// Confirmed reports whether the order has applied an entry of the ledger that confirms a template.
func (x *Flights) Confirmed(n uint64) bool {
	return n < x.flights.next && x.flights.get(n) == nil
}

// WasSubmitted reports whether the order has counted a template in flight as in the ledger's mempool. The ledger may have lost it since.
func (x *Flights) WasSubmitted(n uint64) bool {
	return x.flights.get(n) != nil && x.flights.isSubmitted(n)
}

// InFlight yields the templates that are planned and not yet confirmed, in ascending order.
// The table must not change meanwhile.
func (x *Flights) InFlight() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for p, members := range x.flights.pagesOf(Span{0, x.flights.next}) {
			for i := range uint64(flightsInPage) {
				if (members&^p.confirmed)>>i&1 == 1 && !yield(p.first+i) {
					return
				}
			}
		}
	}
}

// Payment returns the request that an output of a template in flight pays, without reading the disk. It
// has the txid, and no status. An output to the treasury alone has no request.
func (x *Flights) Payment(n uint64, vout uint32) (request.Record, bool) {
	f := x.flights.get(n)
	if f == nil || int(vout) >= len(f.payees) {
		return request.Record{}, false
	}
	return request.Record{
		Number: f.payees[vout].request, Requester: f.payer, ID: f.payees[vout].id,
		Script: f.Outputs[vout].Script, Amount: f.Outputs[vout].Amount, TxID: f.txid, Vout: vout,
	}, true
}

// AppendPayment appends the fact of [Flights.Payment] for the chain of confirmations.
func (x *Flights) AppendPayment(dst []byte, n uint64, vout uint32) ([]byte, bool) {
	f := x.flights.get(n)
	if f == nil || int(vout) >= len(f.payees) {
		return dst, false
	}
	fact := receipt.Fact{
		Number: f.payees[vout].request, Requester: f.payer, ID: f.payees[vout].id,
		Script: f.Outputs[vout].Script, Amount: int64(f.Outputs[vout].Amount), TxID: f.txid, Vout: vout,
	}
	return fact.Append(dst, receipt.Confirmations), true
}

// Pays yields the vout and the number of each request that a template in flight pays, in ascending order.
func (x *Flights) Pays(n uint64) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		if f := x.flights.get(n); f != nil {
			for vout, p := range f.payees {
				if !yield(uint32(vout), p.request) {
					return
				}
			}
		}
	}
}

// Payer returns for whom a template in flight pays, and how many requests. An internal one pays none.
func (x *Flights) Payer(n uint64) (requester string, requests int) {
	f := x.flights.get(n)
	if f == nil || f.kind != kindPayment {
		return "", 0
	}
	return f.payer, len(f.payees)
}
