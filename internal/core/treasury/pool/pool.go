// Package pool holds a treasury's coins and picks those that pay for a transaction.
//
// Coins lie on shelves by value, eight for each doubling. A shelf is a queue on disk, and only its
// count, its sum and its two ends are in memory. Choices are made from the counts and sums, so a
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
	Planned         // counts towards the pool's worth, and can't be spent yet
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
	store   *paged.Store
	space   byte
	number  uint32
	small   bool                // when it was last saved
	outputs Outputs             `state:"shared"`
	shelves []*paged.Box[shelf] `state:"shared"` // nil if never used
	stocked [stages]shelfSet
	total   [stages]stock
	price   Price
	lowest  int            // price.lowestShelf()
	worth   bitcoin.Amount // WorthAt(price)
}

var coinFormat = paged.Format[bitcoin.Coin]{
	Append: func(dst []byte, c bitcoin.Coin, previous *bitcoin.Coin) []byte { return c.AppendAfter(dst, previous) },
	Read: func(data []byte, c *bitcoin.Coin, first bool) int {
		size, _ := c.ReadNext(data, first)
		return size
	},
}

// New returns an empty pool whose pages are in the given key space, under its number. Call [Pool.SetPrice] before
// the first pick.
func New(s *paged.Store, space byte, number uint32, outputs Outputs) *Pool {
	return &Pool{store: s, space: space, number: number, outputs: outputs, shelves: make([]*paged.Box[shelf], shelves)}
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
		worth += p.shelves[i].Peek().stock[Planned].net(price.Cost)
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
		value += p.shelves[i].Peek().stock[Planned].value
	}
	return value
}

// Deposit adds a confirmed coin.
func (p *Pool) Deposit(c bitcoin.Coin) {
	p.count(c.Amount, Confirmed, stages, +1)
	p.confirmed(shelfOf(c.Amount)).Push(c)
}

// Plan counts a new output of a template.
func (p *Pool) Plan(value bitcoin.Amount) { p.count(value, Planned, stages, +1) }

// Submit makes a planned output spendable.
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
	p.confirmed(shelfOf(c.Amount)).Push(c)
	// Sweeping only when half are stale keeps the cost for each output constant. Outputs mostly confirm in
	// order, so it is seldom necessary to ask about each.
	live := s.stock[Submitted].count - s.stock[Confirmed].count
	if uint64(len(s.submitted)) <= 2*live {
		return
	}
	old, _ := slices.BinarySearch(s.submitted, p.outputs.Oldest())
	if s.submitted = slices.Delete(paged.Writable(p.store, s.submitted), 0, old); uint64(len(s.submitted)) > live+live/2 {
		s.submitted = slices.DeleteFunc(s.submitted, func(ref Ref) bool { return !p.outputs.Unspent(ref) })
	}
}

// count adds a coin to the stock of the stages in [from, to), or removes it, and returns its shelf.
func (p *Pool) count(value bitcoin.Amount, from, to Stage, sign int) *shelf {
	i := shelfOf(value)
	s := p.shelf(i)
	for stage := from; stage < to; stage++ {
		s.stock[stage].add(value, sign)
		p.total[stage].add(value, sign)
		p.stocked[stage].put(i, s.stock[stage].count > 0)
	}
	if to == stages && i >= p.lowest {
		p.worth += bitcoin.Amount(sign) * (value - p.price.Cost)
	}
	return s
}

func (p *Pool) shelf(i int) *shelf {
	if p.shelves[i] == nil {
		p.shelves = paged.Writable(p.store, p.shelves)
		p.shelves[i] = paged.NewBox[shelf](p.store)
	}
	return p.shelves[i].Get()
}
