package pool

import (
	"math"

	"quorate/internal/base/bitcoin"
)

// Unpayable is what [Pool.Inputs] returns when all the coins together are not enough.
const Unpayable = math.MaxInt

// NoCeiling lets a pick take coins of any value. Another ceiling closes the shelves on which every
// coin has at least that value.
const NoCeiling bitcoin.Amount = math.MaxInt64

// Inputs returns at most how many coins [Pool.Take] needs to raise this much, net of their fees.
func (p *Pool) Inputs(need bitcoin.Amount, upTo Stage) int {
	return p.InputsUnder(need, upTo, NoCeiling)
}

// InputsUnder is like [Pool.Inputs], for a pick under a ceiling.
func (p *Pool) InputsUnder(need bitcoin.Amount, upTo Stage, ceiling bitcoin.Amount) int {
	n, _ := p.reach(need, upTo, p.price.Fee, p.lowest, shelfFor(ceiling))
	return n
}

// InputsAt is [Pool.Inputs] for all stages, at another price. It also returns the least value that those coins can have.
func (p *Pool) InputsAt(need bitcoin.Amount, price Price) (inputs int, least bitcoin.Amount) {
	inputs, last := p.reach(need, Planned, price.Fee, price.lowestShelf(), shelves)
	return inputs, floor(last)
}

// MostInputsBehind returns at most how many coins [Pool.InputsAt] will count for need, once the largest have raised an amount.
func (p *Pool) MostInputsBehind(ahead, need bitcoin.Amount, price Price) int {
	set := &p.stocked[Planned]
	for i := set.below(shelves); i >= price.lowestShelf(); i = set.below(i) {
		s := p.stock(i, Planned)
		if ahead -= s.net(price.Cost); ahead >= 0 {
			continue
		}
		each := floor(i) - price.Cost
		here := int(min(s.count, uint64((min(-ahead, need)+each-1)/each)))
		if need <= -ahead {
			return here
		}
		if lower, _ := p.reach(need+ahead, Planned, price.Cost, price.lowestShelf(), i); lower != Unpayable {
			return here + lower
		}
		break
	}
	return Unpayable
}

// WorthOfLargest returns at least how much of [Pool.WorthAt] the first n coins of a pick make up.
func (p *Pool) WorthOfLargest(n int, price Price) (worth bitcoin.Amount) {
	set, lowest := &p.stocked[Planned], price.lowestShelf()
	for i := set.below(shelves); i >= lowest && n > 0; i = set.below(i) {
		s := p.stock(i, Planned)
		if s.count > uint64(n) {
			return worth + bitcoin.Amount(n)*(floor(i)-price.Cost)
		}
		worth, n = worth+s.net(price.Cost), n-int(s.count)
	}
	return worth
}

// CeilingFor returns the ceiling that keeps other picks off the shelves which a payment of need
// would empty.
func (p *Pool) CeilingFor(need bitcoin.Amount) bitcoin.Amount {
	_, last := p.reach(need, Planned, p.price.Fee, p.lowest, shelves)
	return floor(last + 1)
}

// CoinsWorth returns at most how many of the largest coins make up this much of [Pool.WorthAt].
func (p *Pool) CoinsWorth(worth bitcoin.Amount, price Price) int {
	n, _ := p.reach(worth, Planned, price.Cost, price.lowestShelf(), shelves)
	return n
}

// reach counts the coins on the shelves in [lowest, end), from the largest down, until they raise
// need, net of a cost for each. It says on which shelf it stopped, and assumes the worst of each
// coin there.
func (p *Pool) reach(need bitcoin.Amount, upTo Stage, cost bitcoin.Amount, lowest, end int) (inputs, last int) {
	set := &p.stocked[upTo]
	for i := set.below(end); i >= lowest; i = set.below(i) {
		s := p.stock(i, upTo)
		if net := s.net(cost); net < need {
			need, inputs = need-net, inputs+int(s.count)
			continue
		}
		each := floor(i) - cost
		return inputs + int(min(s.count, uint64((need+each-1)/each))), i
	}
	return Unpayable, lowest
}

// Take removes coins that raise need, net of their fees, and appends them to dst. The coins up to
// that stage and under the ceiling must suffice.
//
// It takes the largest coins until one coin can cover the rest, and then the closest fit. That
// uses as few coins as it can, and keeps large ones whole for the requests that need them.
func (p *Pool) Take(dst []bitcoin.Coin, need bitcoin.Amount, upTo Stage, ceiling bitcoin.Amount) []bitcoin.Coin {
	for need > 0 {
		c := p.pop(p.choose(need+p.price.Fee, upTo, shelfFor(ceiling)))
		dst, need = append(dst, c), need-(c.Amount-p.price.Fee)
	}
	return dst
}

// choose returns the shelf before end from which a pick takes its next coin.
//
// Among planned outputs that have this value, it takes the oldest. The closest fit would often be the last
// payment's change, and each link of such a chain can reach the ledger only after the one before.
func (p *Pool) choose(value bitcoin.Amount, upTo Stage, end int) int {
	if upTo < Planned {
		return p.closest(value, upTo, end)
	}
	first, set := max(shelfFor(value), p.lowest), &p.stocked[Planned]
	if sent := p.stocked[Submitted].from(first); sent >= 0 && sent < end {
		return p.closest(value, Submitted, end)
	}
	oldest := -1
	for i := set.from(first); i >= 0 && i < end; i = set.from(i + 1) {
		if oldest < 0 || p.firstPlanned(i) < p.firstPlanned(oldest) {
			oldest = i
		}
	}
	if oldest < 0 {
		return p.closest(value, Planned, end)
	}
	return oldest
}

// firstPlanned returns the oldest output of a shelf that has only planned ones.
func (p *Pool) firstPlanned(i int) Ref {
	if refs := p.unconfirmed.peek(i).planned; p.outputs.Unspent(refs[0]) {
		return refs[0]
	}
	return p.firstUnspent(&p.unconfirmed.get(i).planned)
}

// firstUnspent drops the stale refs at the head of a list, which must have a live one, and returns that.
func (p *Pool) firstUnspent(refs *[]Ref) Ref {
	for !p.outputs.Unspent((*refs)[0]) {
		*refs = (*refs)[1:]
	}
	return (*refs)[0]
}

// closest returns, of the shelves before end, the lowest whose next coin has this value, or else
// the highest. It settles for one that is near, if that saves reading a tray.
func (p *Pool) closest(value bitcoin.Amount, upTo Stage, end int) int {
	own, first := shelfOf(value), max(shelfFor(value), p.lowest)
	near := func(i int) bool { return !p.queued() && i >= 0 && i < min(end, first+nearShelves) }
	above := p.stocked[upTo].from(first)
	mayFit := own >= p.lowest && own < end && p.stocked[Confirmed].has(own)
	switch handy := p.inTill.from(first); {
	case mayFit && (p.inTill.has(own) || !near(above)) && p.next(own).Amount >= value:
		return own
	case near(handy):
		return handy
	case above >= 0 && above < end:
		return above
	}
	return p.stocked[upTo].below(end)
}

// next returns the confirmed coin that [Pool.pop] would take from a shelf.
func (p *Pool) next(i int) bitcoin.Coin {
	switch {
	case p.queued():
		return p.queue(i).Peek()
	case p.inTill.has(i):
		return *p.till.at(p.till.find(i, 0))
	}
	return p.newestOnTray(i).Coin
}

// pop removes a shelf's next confirmed coin, or else its oldest submitted one, or else its oldest planned one.
func (p *Pool) pop(i int) (c bitcoin.Coin) {
	switch {
	case !p.stocked[Confirmed].has(i):
		return p.popUnconfirmed(i)
	case p.queued():
		c = p.queue(i).Pop()
	case p.inTill.has(i):
		c = p.takeFromTill(i)
	default:
		c = p.takeFromTray(i)
	}
	p.count(c.Amount, Confirmed, stages, -1)
	return c
}

func (p *Pool) popUnconfirmed(i int) bitcoin.Coin {
	u := p.unconfirmed.get(i)
	stage, refs := Submitted, &u.submitted
	if !p.stocked[Submitted].has(i) {
		stage, refs = Planned, &u.planned
	}
	ref := p.firstUnspent(refs)
	c := p.outputs.Spend(ref)
	if p.spends != nil {
		*p.spends = append(*p.spends, spend{ref, stage, c})
	}
	*refs = (*refs)[1:]
	p.count(c.Amount, stage, stages, -1)
	return c
}

// TakeToMerge removes n coins up to a stage whose merging brings a payment of need closer to
// fitting in one transaction, or returns nil if there are not that many.
//
// They are the smallest of those that the payment would take. That leaves the larger ones to other
// payments, and doesn't merge the result of one merge into the next. It passes over the lowest
// shelf if the payment would take fewer than least coins from there.
func (p *Pool) TakeToMerge(need bitcoin.Amount, n, least int, upTo Stage) []bitcoin.Coin {
	inputs, last := p.reach(need, Planned, p.price.Fee, p.lowest, shelves)
	if inputs-int(p.Count(floor(last+1), Planned, uint64(inputs))) < least {
		last++
	}
	if p.Count(floor(last), upTo, uint64(n)) < uint64(n) {
		return nil
	}
	coins := make([]bitcoin.Coin, n)
	for i := range coins {
		coins[i] = p.pop(p.stocked[upTo].from(last))
	}
	return coins
}

// Count returns how many coins up to a stage surely have at least this value. It stops at limit.
func (p *Pool) Count(value bitcoin.Amount, upTo Stage, limit uint64) (n uint64) {
	set := &p.stocked[upTo]
	for i := set.from(shelfFor(value)); i >= 0 && n < limit; i = set.from(i + 1) {
		n += p.stock(i, upTo).count
	}
	return min(n, limit)
}

// Largest returns a lower bound on the value of what [Pool.TakeLargest] returns, or 0 if there is
// no coin up to that stage.
func (p *Pool) Largest(upTo Stage) bitcoin.Amount {
	return floor(max(p.stocked[upTo].below(shelves), 0))
}

// TakeLargest removes a coin from the highest shelf that has one up to a stage.
func (p *Pool) TakeLargest(upTo Stage) bitcoin.Coin { return p.pop(p.stocked[upTo].below(shelves)) }
