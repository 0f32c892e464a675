package pool

import (
	"iter"
	"slices"

	"quorate/internal/base/bitcoin"
)

// CountInputs is [Pool.Inputs] for the coins up to a stage, at a price, by their own values and not their shelves'. It
// reads up to most of them, and returns 0 if those don't raise need. It changes nothing.
func (p *Pool) CountInputs(need bitcoin.Amount, upTo Stage, price Price, most int, valueOf func(Ref) bitcoin.Amount) (inputs int) {
	set := &p.stocked[upTo]
	for i := set.below(shelves); i >= price.lowestShelf(); i = set.below(i) {
		hopeless := func() bool { return bitcoin.Amount(max(most-inputs, 0))*(floor(i+1)-price.Fee) < need }
		if hopeless() {
			return 0
		}
		for value := range p.values(i, upTo, valueOf) {
			if need, inputs = need-(value-price.Fee), inputs+1; need <= 0 {
				return inputs
			} else if hopeless() {
				return 0
			}
		}
	}
	return 0
}

// values yields those of a shelf's coins up to a stage, in the order of [Pool.pop].
func (p *Pool) values(i int, upTo Stage, valueOf func(Ref) bitcoin.Amount) iter.Seq[bitcoin.Amount] {
	return func(yield func(bitcoin.Amount) bool) {
		if p.stocked[Confirmed].has(i) {
			for value := range p.confirmedValues(i) {
				if !yield(value) {
					return
				}
			}
		}
		if upTo == Confirmed || !p.unconfirmed.set.has(i) {
			return
		}
		for _, ref := range p.unconfirmed.peek(i).submitted {
			if p.outputs.Unspent(ref) && !yield(valueOf(ref)) {
				return
			}
		}
	}
}

// confirmedValues is for a shelf that has a confirmed coin.
func (p *Pool) confirmedValues(i int) iter.Seq[bitcoin.Amount] {
	return func(yield func(bitcoin.Amount) bool) {
		first, number := p.till.all(), p.shelves.peek(i).tray
		if p.queued() {
			first = p.queues[i].Peek().All()
		}
		for c := range first {
			if shelfOf(c.Amount) == i && !yield(c.Amount) {
				return
			}
		}
		for number > 0 {
			var coins []stowed
			for c := range p.onTray(number, i) {
				coins = append(coins, c.stowed)
			}
			for _, s := range slices.Backward(coins) {
				if number -= s.back; !yield(s.Amount) {
					return
				}
			}
		}
	}
}
