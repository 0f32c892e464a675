package treasury

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

const (
	// planBudget is about how many requests and inputs one epoch handles.
	planBudget = 4096
	// MaxInFlight is how many templates, and how many requests in them, may be unconfirmed. Beyond it, requests wait on disk.
	MaxInFlight = 1 << 20
	// patience is for how many epochs others may take the coins that a request is waiting for.
	patience = 64
	// fewInputs is how many confirmed coins are better than one that is vast.
	fewInputs = 4
	// manyInputs is how many coins a request takes at once, even if half as many are on their way.
	manyInputs = 8
)

// A line is a queue of admitted requests that have no template yet. A request that can't be paid
// from one line moves to the next, so it doesn't hold up those behind it that can.
// The values are stored.
type line byte

const (
	lineNew   line = iota // not yet tried
	lineShort             // the coins for it are in flight
	lineLarge             // it needs a consolidation, or the coins of one ahead of it; or it was held
	lines
	lineNone = lines // it has its template
)

// backlog is the admitted requests that have no template yet.
type backlog struct {
	lines   [lines]paged.Queue[uint64] // request numbers, ascending but for [Treasury.release]
	stuck   [lines]uint64              // the epoch since which a line's first has lacked coins, or 0
	waiting uint64
	owed    bitcoin.Amount // the sum of their amounts
	more    bool           // the last epoch left work that the next can do
	timer   timer          // of the new requests, while they gather
	merging int            // consolidations and sweeps that the ledger doesn't hold yet

	overtaken bitcoin.Amount // paid ahead of the first of lineLarge; see overtake.go

	outlimited bool // a change of the volume limit left it less room than it may need
}

var numberFormat = paged.Format[uint64]{
	Append: func(dst []byte, n uint64, _ *uint64) []byte { return codec.AppendUvarint(dst, n) },
	Read: func(data []byte, n *uint64, _ bool) (size int) {
		*n, size = codec.Uvarint(data)
		return size
	},
}

// claim returns the most that paying the backlog can take from the pool's worth.
func (b *backlog) claim(reserve bitcoin.Amount) bitcoin.Amount {
	return b.owed + bitcoin.Amount(b.waiting)*reserve
}

func (b *backlog) save(dst []byte) []byte {
	for l := range lines {
		dst = appendNumbers(b.lines[l].Save(dst), b.stuck[l])
	}
	return codec.AppendBool(appendNumbers(dst, uint64(b.owed)), b.more)
}

func (b *backlog) load(r *codec.Reader) {
	for l := range lines {
		b.lines[l].Load(r)
		b.stuck[l] = r.Uvarint()
		b.waiting += b.lines[l].Len()
	}
	b.owed, b.more = bitcoin.Amount(r.Uvarint()), r.Bool()
}

// A pass is one epoch's planning.
type pass struct {
	budget  int
	open    payment
	awaited bitcoin.Amount // the most that a line's first request is waiting for
	ceiling bitcoin.Amount // keeps payments off the coins that a consolidation is gathering
}

// plan serves the lines, those that have waited longest first.
//
// A request whose coins are in flight could wait for ever if later ones kept taking them as they
// came back. So once it is out of patience, the lines after it stop. Everything in flight then
// comes back within one trip to the ledger, and by [Treasury.slack] that is enough.
func (t *Treasury) plan() {
	b := &t.backlog
	defer t.setTimer()
	if b.more = false; t.rules.Paused() {
		return
	}
	first := t.flights.next
	p := pass{budget: planBudget, ceiling: pool.NoCeiling, open: payment{requests: t.scratch.open}}
	for _, l := range [...]line{lineLarge, lineShort, lineNew} {
		t.serve(l, &p)
		if t.outOfPatience(l) {
			break
		}
	}
	t.scratch.open = p.open.requests
	t.sweep()
	t.nameTemplates(Span{first, t.flights.next})
	if t.slack() < 0 {
		panic(fmt.Sprintf("treasury: epoch %d leaves admitted requests %d satoshis short", t.epoch, -t.slack()))
	}
}

func (t *Treasury) outOfPatience(l line) bool {
	return t.backlog.stuck[l] != 0 && t.epoch-t.backlog.stuck[l] >= patience
}

// serve pays the requests of a line in order, until one has to wait.
func (t *Treasury) serve(l line, p *pass) {
	b, most := &t.backlog, t.ShareUpTo()
	if l == lineNew && most > 1 {
		t.serveGathered(p)
		return
	}
	if l == lineLarge {
		most = 1
	}
	for q := &b.lines[l]; q.Len() > 0 && !t.flightsFull(); {
		if p.budget--; p.budget < 0 {
			b.more = true
			break
		}
		r := t.records.get(q.Peek())
		switch way := t.offer(&r, most, p); {
		case way == payNow:
		case l == lineNew || l == lineShort && way == mergeFirst:
			t.stepAside(&r, l+1)
		default:
			t.holdLine(l, &r, way, p)
			return
		}
		q.Pop()
		b.moveOn(l)
	}
	t.pay(p)
}

// moveOn follows a change of a line's first request.
func (b *backlog) moveOn(l line) {
	if b.stuck[l] = 0; l == lineLarge {
		b.overtaken = 0
	}
}

func (t *Treasury) flightsFull() bool { return max(t.flights.count, t.flights.requests) >= MaxInFlight }

// offer puts a request in the open payment or else in a new one, which it pays once that has the most
// requests. If it returns another way than payNow, no payment is open.
func (t *Treasury) offer(r *record, most int, p *pass) way {
	if !t.join(r, p) {
		t.pay(p)
		b := t.billOf(r)
		t.fanOut(t.termsAt(b, t.market.rate, 0).need, p)
		terms, _ := t.termsOf(b)
		if way := t.open(r, b, terms, p); way != payNow {
			return way
		}
	}
	if len(p.open.requests) == most {
		t.pay(p)
	}
	return payNow
}

// open adds a request to the open payment, which then has this bill, if the coins for that are at hand.
func (t *Treasury) open(r *record, b bill, terms terms, p *pass) (way way) {
	if r.number == t.guard.last.number && b.count < t.backlog.waiting {
		return awaitCoins
	}
	t.pickingAt(terms.rate, func() {
		ceiling := t.ceiling(terms, p)
		var upTo pool.Stage
		if way, upTo = t.wayToPay(terms, ceiling); way == payNow {
			p.open = payment{append(p.open.requests, *r), b, terms, upTo, ceiling}
		}
	})
	return way
}

// stepAside puts a request at the end of a later line.
func (t *Treasury) stepAside(r *record, to line) {
	b := &t.backlog
	t.records.setLine(r, to)
	b.lines[to].Push(r.number)
	b.more = b.more || b.lines[to].Len() == 1 // that line has had its turn
}

// holdLine has a line wait for the coins of its first request.
func (t *Treasury) holdLine(l line, first *record, way way, p *pass) {
	b := &t.backlog
	terms, _ := t.termsOf(t.billOf(first))
	p.awaited = max(p.awaited, terms.need)
	if way == mergeFirst {
		t.letOvertake(first, terms.rate, p)
		terms, _ = t.termsOf(t.billOf(first))
	}
	t.pickingAt(terms.rate, func() {
		if way == mergeFirst && t.consolidate(first.number, terms) {
			b.stuck[l] = 0
		} else if b.stuck[l] == 0 {
			b.stuck[l] = t.epoch
		}
		if l == lineLarge {
			p.ceiling = t.pool.CeilingFor(terms.need)
		}
	})
}

type way int

const (
	payNow way = iota
	awaitCoins
	mergeFirst
)

// wayToPay says how to meet terms, and for payNow from which coins. Unconfirmed coins let one stuck
// transaction hold up others, so they come second. Inputs set the fee and the cost of signing.
//
// A request that can't do without the coins over the ceiling goes behind the one they are kept for.
func (t *Treasury) wayToPay(terms terms, ceiling bitcoin.Amount) (way, pool.Stage) {
	need := terms.need
	inputs, upTo := t.pool.InputsUnder(need, pool.Confirmed, ceiling), pool.Confirmed
	if inputs == 1 {
		return payNow, upTo
	}
	fewest := t.pool.InputsUnder(need, pool.Planned, ceiling)
	most := t.mostInputs(terms)
	if inputs <= most {
		return payNow, upTo
	}
	if fewer := t.pool.InputsUnder(need, pool.Submitted, ceiling); fewer < inputs {
		inputs, upTo = fewer, pool.Submitted
	}
	switch {
	case inputs <= most && (inputs <= manyInputs || inputs < 2*min(fewest, maxInputs)):
		return payNow, upTo
	case fewest <= most:
		return awaitCoins, upTo
	}
	return mergeFirst, upTo
}

// mostInputs returns how many inputs a payment may have. The volume limit has set aside the fewest.
func (t *Treasury) mostInputs(terms terms) int {
	most := min(terms.inputs, maxInputs)
	if !t.limited() {
		return most
	}
	more := max(t.headroom(load{}, t.market.rate), 0) / t.sizes.price(t.market.rate).Cost
	return min(min(t.pool.Inputs(terms.need, pool.Planned), most)+int(more), most)
}
