package treasury

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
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
	lines   [lines]paged.Queue[uint64] // request numbers, ascending but for [account.release]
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

func newBacklog(s *paged.Store) (b backlog) {
	for l := range lines {
		b.lines[l] = paged.NewQueue(s, paged.Key{Space: spaceBacklog, Part: uint16(l)}, &numberFormat)
	}
	return b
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

// A pass is one epoch's planning. The next reuses its memory.
type pass struct {
	budget  int
	open    payment
	awaited bitcoin.Amount // the most that a line's first request is waiting for
	ceiling bitcoin.Amount // keeps payments off the coins that a consolidation is gathering
	taken   []record       // see [account.takeNew]
}

// plan serves the lines, those that have waited longest first.
//
// A request whose coins are in flight could wait for ever if later ones kept taking them as they
// came back. So once it is out of patience, the lines after it stop. Everything in flight then
// comes back within one trip to the ledger, and by [account.slack] that is enough.
func (a *account) plan(p *pass) {
	b := &a.backlog
	defer a.setTimer()
	if b.more = false; a.rules.Paused() {
		return
	}
	*p = pass{budget: planBudget, ceiling: pool.NoCeiling, open: payment{requests: p.open.requests[:0]}, taken: p.taken}
	for _, l := range [...]line{lineLarge, lineShort, lineNew} {
		a.serve(l, p)
		if a.outOfPatience(l) {
			break
		}
	}
	a.sweep()
	if a.slack() < 0 {
		panic(fmt.Sprintf("treasury: epoch %d leaves admitted requests %d satoshis short", a.agreed.epoch, -a.slack()))
	}
}

func (a *account) outOfPatience(l line) bool {
	return a.backlog.stuck[l] != 0 && a.agreed.epoch-a.backlog.stuck[l] >= patience
}

// serve pays the requests of a line in order, until one has to wait.
func (a *account) serve(l line, p *pass) {
	b, most := &a.backlog, a.shareUpTo()
	if l == lineNew && most > 1 {
		a.serveGathered(p)
		return
	}
	if l == lineLarge {
		most = 1
	}
	for q := &b.lines[l]; q.Len() > 0 && !a.flights.full(); {
		if p.budget--; p.budget < 0 {
			b.more = true
			break
		}
		r := a.records.get(q.Peek())
		switch way := a.offer(&r, most, p); {
		case way == payNow:
		case l == lineNew || l == lineShort && way == mergeFirst:
			a.stepAside(&r, l+1)
		default:
			a.holdLine(l, &r, way, p)
			return
		}
		q.Pop()
		b.moveOn(l)
	}
	a.pay(p)
}

// moveOn follows a change of a line's first request.
func (b *backlog) moveOn(l line) {
	if b.stuck[l] = 0; l == lineLarge {
		b.overtaken = 0
	}
}

// offer puts a request in the open payment or else in a new one, which it pays once that has the most
// requests. If it returns another way than payNow, no payment is open.
func (a *account) offer(r *record, most int, p *pass) way {
	if !a.join(r, p) {
		a.pay(p)
		b := a.billOf(r)
		a.fanOut(a.termsAt(b, a.rate, 0).need, p)
		terms, _ := a.termsOf(b)
		if way := a.open(r, b, terms, p); way != payNow {
			return way
		}
	}
	if len(p.open.requests) == most {
		a.pay(p)
	}
	return payNow
}

// open adds a request to the open payment, which then has this bill, if the coins for that are at hand.
func (a *account) open(r *record, b bill, terms terms, p *pass) (way way) {
	if r.number == a.guard.last.number && b.count < a.backlog.waiting {
		return awaitCoins
	}
	a.pickingAt(terms.rate, func() {
		ceiling := a.ceiling(terms, p)
		var upTo pool.Stage
		if way, upTo = a.wayToPay(terms, ceiling); way == payNow {
			p.open = payment{append(p.open.requests, *r), b, terms, upTo, ceiling}
		}
	})
	return way
}

// stepAside puts a request at the end of a later line.
func (a *account) stepAside(r *record, to line) {
	b := &a.backlog
	a.records.setLine(r, to)
	b.lines[to].Push(r.number)
	b.more = b.more || b.lines[to].Len() == 1 // that line has had its turn
}

// holdLine has a line wait for the coins of its first request.
func (a *account) holdLine(l line, first *record, way way, p *pass) {
	b := &a.backlog
	terms, _ := a.termsOf(a.billOf(first))
	p.awaited = max(p.awaited, terms.need)
	if way == mergeFirst {
		a.letOvertake(first, terms.rate, p)
		terms, _ = a.termsOf(a.billOf(first))
	}
	a.pickingAt(terms.rate, func() {
		if way == mergeFirst && a.consolidate(first.number, terms) {
			b.stuck[l] = 0
		} else if b.stuck[l] == 0 {
			b.stuck[l] = a.agreed.epoch
		}
		if l == lineLarge {
			p.ceiling = a.pool.CeilingFor(terms.need)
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
func (a *account) wayToPay(terms terms, ceiling bitcoin.Amount) (way, pool.Stage) {
	need := terms.need
	inputs, upTo := a.pool.InputsUnder(need, pool.Confirmed, ceiling), pool.Confirmed
	if inputs == 1 {
		return payNow, upTo
	}
	fewest := a.pool.InputsUnder(need, pool.Planned, ceiling)
	most := a.mostInputs(terms)
	if inputs <= most {
		return payNow, upTo
	}
	if fewer := a.pool.InputsUnder(need, pool.Submitted, ceiling); fewer < inputs {
		inputs, upTo = fewer, pool.Submitted
	}
	switch {
	case inputs <= most && (inputs <= manyInputs || inputs < 2*min(fewest, wallet.MaxInputs)):
		return payNow, upTo
	case fewest <= most:
		return awaitCoins, upTo
	}
	return mergeFirst, upTo
}

// mostInputs returns how many inputs a payment may have. The volume limit has set aside the fewest.
func (a *account) mostInputs(terms terms) int {
	most := min(terms.inputs, wallet.MaxInputs)
	if !a.limited() {
		return most
	}
	more := max(a.headroom(load{}, a.rate), 0) / a.wallet.Price(a.rate).Cost
	return min(min(a.pool.Inputs(terms.need, pool.Planned), most)+int(more), most)
}
