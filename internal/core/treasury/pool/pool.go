// Package pool holds a treasury's coins and picks those that pay for a transaction.
//
// Coins lie on shelves by value, eight for each doubling. The coins are on disk (pages.go, trays.go),
// and each shelf's count and sum are in memory. Choices are made from the counts and sums, so a
// pick costs the same however many coins there are.
//
// The pool also counts the treasury's own unconfirmed outputs, which stay with their templates
// until they confirm. See [Stage]. Start with [Pool.Inputs] and [Pool.Take].
package pool

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/paged"
)

// Stage says how far the transaction that makes a coin has come. As the argument of a pick or a
// count, it takes in the stages listed before it too.
type Stage int

// The stages, from the most to the least fit for spending.
const (
	Confirmed Stage = iota
	Submitted       // may be spent, but the spend then depends on an unconfirmed transaction
	Planned         // counts towards the pool's worth; a spend depends on a transaction that may not be signed yet
	stages
)

// Ref names an unconfirmed output. Older outputs have lower ones.
type Ref uint64

// Outputs is the keeper of the unconfirmed outputs.
type Outputs interface {
	// Unspent reports whether an output is still unconfirmed and unspent.
	Unspent(Ref) bool
	// Oldest returns a ref below which none is.
	Oldest() Ref
	// Spend returns an unspent output, and marks it as spent.
	Spend(Ref) bitcoin.Coin
}

// Price is what it costs to spend a coin.
type Price struct {
	Fee  bitcoin.Amount // for one input
	Cost bitcoin.Amount // the most that the input can come to, with its share of a consolidation
	Dust bitcoin.Amount // the least that the ledger allows in an output to the treasury
}

// lowestShelf returns the first shelf whose coins are worth spending.
func (p Price) lowestShelf() int { return shelfFor(max(p.Cost+1, p.Dust)) }

// MinCoin returns the least value of a coin that the pool will spend. Smaller ones are uneconomic.
func (p Price) MinCoin() bitcoin.Amount { return floor(p.lowestShelf()) }

// Pool is a treasury's coins.
type Pool struct {
	store       *paged.Store
	space       byte
	number      uint32
	outputs     Outputs `state:"shared"`
	shelves     byShelf[shelf]
	unconfirmed byShelf[unconfirmed]
	stocked     [stages]shelfSet
	total       [stages]stock
	price       Price
	lowest      int            // price.lowestShelf()
	worth       bitcoin.Amount // WorthAt(price)

	queues []*paged.Box[coinQueue] `state:"shared"` // of pool 0, by shelf; nil if never used

	till   *till `state:"shared"` // of the others; it undoes its own changes
	inTill shelfSet
	trays  uint64 // the number of the newest

	changes     []byte `state:"shared"` // see changes.go
	inventoried bool
	unlisted    bool // changes lacks some added coins, since an inventory is due

	aside  *paged.Box[aside] `state:"shared"` // nil if never used
	spends *[]spend          `state:"shared"` // nil outside [Pool.Vet]

	present int                // the wallets below this one count as old: see old.go
	search  *paged.Box[search] `state:"shared"` // nil while that is 0
}

// New returns an empty pool whose pages are in the given key space, under its number. Call [Pool.SetPrice] before
// the first pick.
func New(s *paged.Store, space byte, number uint32, outputs Outputs) *Pool {
	together := &struct {
		till        till
		shelves     paged.List[shelf]
		unconfirmed paged.List[unconfirmed]
	}{newTill(s), *paged.NewList[shelf](s), *paged.NewList[unconfirmed](s)}
	p := &Pool{store: s, space: space, number: number, outputs: outputs, till: &together.till}
	p.shelves.items, p.unconfirmed.items = &together.shelves, &together.unconfirmed
	if p.queued() {
		p.queues = make([]*paged.Box[coinQueue], shelves)
	}
	return p
}

// SetPrice sets the price for picks and for [Pool.Worth].
func (p *Pool) SetPrice(price Price) {
	p.price, p.lowest, p.worth = price, price.lowestShelf(), p.WorthAt(price)
}

// Worth returns the value of the coins at all stages, less the cost of spending them.
// Uneconomic coins count for nothing.
func (p *Pool) Worth() bitcoin.Amount { return p.worth }

// WorthAt returns what Worth would be at another price.
func (p *Pool) WorthAt(price Price) (worth bitcoin.Amount) {
	set := &p.stocked[Planned]
	for i := set.from(price.lowestShelf()); i >= 0; i = set.from(i + 1) {
		worth += p.stock(i, Planned).net(price.Cost)
	}
	return worth
}

// Total returns the number and the value of the coins up to a stage, uneconomic ones included.
func (p *Pool) Total(upTo Stage) (uint64, bitcoin.Amount) {
	return p.total[upTo].count, p.total[upTo].value
}

// Uneconomic returns the value of the coins that are too small to spend at the present price.
func (p *Pool) Uneconomic() (value bitcoin.Amount) {
	set := &p.stocked[Planned]
	for i := set.below(p.lowest); i >= 0; i = set.below(i) {
		value += p.stock(i, Planned).value
	}
	return value
}

// Deposit adds a confirmed coin.
func (p *Pool) Deposit(c bitcoin.Coin) {
	p.count(c.Amount, Confirmed, stages, +1)
	p.shelve(c)
}

func (p *Pool) shelve(c bitcoin.Coin) {
	if p.queued() {
		p.queue(shelfOf(c.Amount)).Push(c)
	} else {
		p.addToTill(c)
	}
	if c.Wallet() < p.present {
		p.noteOld(shelfOf(c.Amount))
	}
}

// Plan counts a new output of a template. Its ref must be the highest so far.
func (p *Pool) Plan(ref Ref, value bitcoin.Amount) {
	s := p.count(value, Planned, stages, +1)
	s.planned = append(s.planned, ref)
}

// Submit moves a planned output to the stage Submitted.
func (p *Pool) Submit(ref Ref, value bitcoin.Amount) {
	s := p.count(value, Submitted, Planned, +1)
	i := len(s.submitted)
	if i > 0 && s.submitted[i-1] > ref {
		i, _ = slices.BinarySearch(s.submitted, ref)
		s.submitted = paged.Writable(p.store, s.submitted)
	}
	s.submitted = slices.Insert(s.submitted, i, ref)
}

// Confirm shelves an output that has been at an earlier stage, once [Outputs.Unspent] denies it.
func (p *Pool) Confirm(c bitcoin.Coin, was Stage) {
	s := p.count(c.Amount, Confirmed, was, +1)
	if p.shelve(c); s == nil {
		return
	}
	s.submitted = p.sweep(s.submitted, s.stock[Submitted].count)
	s.planned = p.sweep(s.planned, s.stock[Planned].count)
}

// sweep drops the stale refs of a list in which so many are live. Doing so only when half are stale keeps the
// cost for each output constant. Outputs mostly confirm in order, so it is seldom necessary to ask about each.
func (p *Pool) sweep(refs []Ref, live uint64) []Ref {
	if uint64(len(refs)) <= 2*live {
		return refs
	}
	old, _ := slices.BinarySearch(refs, p.outputs.Oldest())
	if refs = slices.Delete(paged.Writable(p.store, refs), 0, old); uint64(len(refs)) > live+live/2 {
		refs = slices.DeleteFunc(refs, func(ref Ref) bool { return !p.outputs.Unspent(ref) })
	}
	return refs
}

// count adds a coin to the stock of the stages in [from, to), or removes it. It returns the unconfirmed outputs
// of the coin's shelf, if it has changed those and some are left.
func (p *Pool) count(value bitcoin.Amount, from, to Stage, sign int) (u *unconfirmed) {
	i := shelfOf(value)
	if from == Confirmed {
		s := p.shelves.get(i)
		s.add(value, sign)
		p.stocked[Confirmed].put(i, s.count > 0)
	}
	switch {
	case from > Confirmed:
		u = p.countUnconfirmed(i, value, from, to, sign)
	case to < stages: // it was unconfirmed until now
		u = p.countUnconfirmed(i, value, to, stages, -sign)
	}
	for stage := from; stage < to; stage++ {
		p.total[stage].add(value, sign)
		p.stocked[stage].put(i, p.stocked[Confirmed].has(i) || p.stock(i, stage).count > 0)
	}
	if to == stages && i >= p.lowest {
		p.worth += bitcoin.Amount(sign) * (value - p.price.Cost)
	}
	return u
}

func (p *Pool) countUnconfirmed(i int, value bitcoin.Amount, from, to Stage, sign int) *unconfirmed {
	u := p.unconfirmed.get(i)
	for stage := from; stage < to; stage++ {
		u.stock[stage].add(value, sign)
	}
	if u.stock[Planned].count > 0 {
		return u
	}
	p.unconfirmed.remove(i)
	return nil
}

// stock counts a shelf's coins up to a stage.
func (p *Pool) stock(i int, upTo Stage) (s stock) {
	if p.shelves.set.has(i) {
		s = p.shelves.peek(i).stock
	}
	if upTo > Confirmed && p.unconfirmed.set.has(i) {
		more := p.unconfirmed.peek(i).stock[upTo]
		s.count, s.value = s.count+more.count, s.value+more.value
	}
	return s
}
