package treasury

import (
	"math/bits"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/identity/charter"
)

// kindNames has each kind of template as users see it.
var kindNames = [kinds]string{
	kindPayment: "payment", kindFanOut: "fan_out", kindConsolidation: "consolidation", kindSweep: "sweep", kindMerge: "merge", kindChild: "child",
	kindReturn: "return", kindMove: "move",
}

// Transaction is a template that the ledger has confirmed.
type Transaction struct {
	TxID        bitcoin.TxID
	Kind        string
	Treasury    uint32
	Requests    int            // that it pays
	Amount, Fee bitcoin.Amount // the treasury's coins fell by their sum
	ConfirmedAt request.Time
	SpeedsUp    bitcoin.TxID // for a child, if the books know
}

// A settlement is what is kept of a confirmed template. A page of them takes the place of each page of flights, and is
// written once. A payment's txid and amounts are in its requests' records, so it takes about five bytes.
type settlement struct {
	kind     kind
	treasury uint32
	time     request.Time // 0 if an earlier plan confirmed it
	fee      bitcoin.Amount
	requests []uint64       // by vout
	txid     bitcoin.TxID   // if it has no requests
	swept    bitcoin.Amount // likewise: what it paid to a successor, or sent back
}

func feeOf(f *flight) bitcoin.Amount {
	fee := netValue(f.Inputs, pool.Price{})
	for _, o := range f.Outputs {
		fee -= o.Amount
	}
	return fee
}

// feeShare divides a fee evenly among a template's requests. The first ones bear the odd satoshis.
func feeShare(fee bitcoin.Amount, requests int, vout uint32) bitcoin.Amount {
	n := bitcoin.Amount(max(requests, 1))
	return (fee + n - 1 - bitcoin.Amount(vout)) / n
}

// settlement appends the requests to room.
func (p *flightPage) settlement(i uint64, room []uint64) settlement {
	f := &p.flights[i]
	s := settlement{kind: f.kind, treasury: f.Treasury, time: p.confirmedAt[i], fee: feeOf(f), requests: room, txid: f.txid}
	for _, paid := range f.payees {
		s.requests = append(s.requests, paid.request)
	}
	if f.kind.paysAway() {
		s.swept = f.Outputs[0].Amount
	}
	return s
}

// settle stores a page whose templates are all confirmed.
func (fs *flights) settle(p *flightPage) {
	fs.store.Write(settledKey(p.first/flightsInPage), func(dst []byte) []byte {
		var last settlement
		var lastRequest uint64
		for i := range uint64(flightsInPage) {
			s := p.settlement(i, last.requests[:0])
			dst = appendStep(codec.AppendInt(dst, len(s.requests)), uint64(s.treasury), uint64(last.treasury))
			dst = appendStep(appendStep(dst, uint64(s.time), uint64(last.time)), uint64(s.fee), uint64(last.fee))
			for _, number := range s.requests {
				dst, lastRequest = appendStep(dst, number, lastRequest), number
			}
			if last = s; len(s.requests) == 0 {
				dst = append(appendNumbers(dst, uint64(s.kind), uint64(s.swept)), s.txid[:]...)
			}
		}
		return dst
	})
}

// readSettled returns nil for a page that an earlier plan finished.
func (g *group) readSettled(number uint64) (page []settlement) {
	data := g.flights.store.Find(settledKey(number))
	if data == nil {
		return nil
	}
	paged.Decode(settledKey(number), data, func(r *codec.Reader) {
		var last settlement
		var paid uint64
		room := make([]uint64, 0, len(data)) // each request takes a byte or more
		for page = make([]settlement, 0, flightsInPage); len(page) < flightsInPage; page = append(page, last) {
			count := r.Int(charter.MaxShare)
			last = settlement{
				treasury: uint32(readStep(r, uint64(last.treasury))), time: request.Time(readStep(r, uint64(last.time))),
				fee: bitcoin.Amount(readStep(r, uint64(last.fee))),
			}
			room = slices.Grow(room, count)[:len(room)+count]
			last.requests = room[len(room)-count:]
			if paid = g.readPaid(r, last.requests, paid); count == 0 {
				last.kind, last.swept = kind(r.Int(len(kindNames)-1)), bitcoin.ReadSum(r)
				r.Fill(last.txid[:])
			}
		}
	})
	return page
}

// readPaid fills in requests' numbers, and returns the last. Those of a shared template mostly follow one another. A
// look-up decodes a whole page for one fee, so such a run must be quick.
func (g *group) readPaid(r *codec.Reader, numbers []uint64, last uint64) uint64 {
	const stepOfOne = 2
	for len(numbers) > 0 {
		first, run := readStep(r, last), 1
		for steps := r.Peek(); run < len(numbers) && run <= len(steps) && steps[run-1] == stepOfOne; run++ {
			numbers[run] = first + uint64(run)
		}
		r.Take(run - 1)
		numbers[0], numbers, last = first, numbers[run:], first+uint64(run-1)
		if first == 0 || max(first, last) > g.records.count {
			r.Fail("there are no requests %d to %d", first, last)
		}
	}
	return last
}

// settlement is for a confirmed template. An earlier plan's may be unknown.
func (g *group) settlement(n uint64) (_ settlement, known bool) {
	if p := g.flights.page(n); p != nil {
		return p.settlement(n%flightsInPage, nil), true
	}
	if page := g.books.settled.get(n/flightsInPage, g.readSettled); page != nil {
		return page[n%flightsInPage], true
	}
	return settlement{}, false
}

// settledShare is [group.settlement] for one request's fee and time. It makes no list of the template's other requests,
// since a page of events would make that for each of them.
func (g *group) settledShare(n uint64, vout uint32) (_ bitcoin.Amount, _ request.Time, known bool) {
	if p := g.flights.page(n); p != nil {
		f := &p.flights[n%flightsInPage]
		return feeShare(feeOf(f), len(f.payees), vout), p.confirmedAt[n%flightsInPage], true
	}
	s, known := g.settlement(n)
	return feeShare(s.fee, len(s.requests), vout), s.time, known
}

// logged is [group.settlement] for a template that has an event.
func (g *group) logged(n uint64) settlement {
	s, known := g.settlement(n)
	if !known || s.treasury >= g.roster.count {
		paged.Corrupt("the books lack template %d", n)
	}
	return s
}

func (t *Treasury) transaction(n uint64) *Transaction {
	s := t.group().logged(n)
	sum := t.peek(s.treasury).sumOf(n, &s)
	if s.kind == kindReturn { // its coin was never credited, so a back end must take nothing off
		sum.amount, s.fee = 0, 0
	}
	return &Transaction{sum.txid, kindNames[s.kind], s.treasury, len(s.requests), sum.amount, s.fee, s.time, t.group().liftedBy(n, &s)}
}

// A paidSum is what a settlement leaves to its requests' records.
type paidSum struct {
	txid   bitcoin.TxID
	amount bitcoin.Amount // that left the treasury, besides the fee
}

// paidSums keeps those of the shared templates that were read last. One page of events can rest on more records than a
// signer recalls from the archive at once. Its read begins again after each recall, and gets further only by these.
// Only reads use them, and a confirmed template's never changes.
type paidSums struct{ newer, older map[uint64]paidSum }

// keptSums is how many it keeps at least: enough for many readers, each at a page of its own.
const keptSums = 32 * eventsInPage

func (a *account) sumOf(n uint64, s *settlement) paidSum {
	kept := a.books.sums
	sum, known := kept.newer[n]
	if known {
		return sum
	}
	if sum, known = kept.older[n]; !known {
		sum = paidSum{s.txid, s.swept}
		for _, number := range s.requests {
			r := a.records.get(number)
			sum = paidSum{r.txid(), sum.amount + a.paidAway(r)}
		}
	}
	if len(s.requests) > 1 {
		if len(kept.newer)%keptSums == 0 {
			kept.newer, kept.older = map[uint64]paidSum{}, kept.newer
		}
		kept.newer[n] = sum
	}
	return sum
}

// paidAway is a request's amount, unless its template counted that as change.
func (a *account) paidAway(r record) bitcoin.Amount {
	if a.wallet.OwnedIn(a.wallets.openFor(r.template()), a.wallets.of(r.template()), r.script) {
		return 0
	}
	return r.amount
}

// appendTimes ends a page's marks with when its confirmed templates were confirmed.
func (p *flightPage) appendTimes(marks []byte) []byte {
	var last uint64
	for set := p.confirmed; set != 0; set &= set - 1 {
		at := uint64(p.confirmedAt[bits.TrailingZeros64(set)])
		marks, last = appendStep(marks, at, last), at
	}
	return marks
}

// readTimes finds none in the marks of an earlier plan.
func (p *flightPage) readTimes(marks *codec.Reader) {
	var last uint64
	for set := p.confirmed; set != 0 && marks.Len() > 0; set &= set - 1 {
		last = readStep(marks, last)
		p.confirmedAt[bits.TrailingZeros64(set)] = request.Time(last)
	}
}

func settledKey(page uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partSettled, Page: page}
}
