package pool

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/prefetch"
)

// These fetch parts of a pool into the processor's cache, and change no result. Each names what must have been fetched
// before it, or it waits for that.

// WarmSums fetches what is read of a pool that nothing is added to or taken from. It reads nothing itself.
func (p *Pool) WarmSums() {
	if p == nil { // it never is, but the compiler's own check would read it, and wait for that
		return
	}
	prefetch.Between(&p.total, &p.queues)
	prefetch.Between(&p.changes, &p.search)
}

// Warm follows the pool itself, and fetches the heads of its lists.
func (p *Pool) Warm() {
	prefetch.Value(p.till)
	prefetch.Value(p.unconfirmed.items)
}

// WarmChanges follows the pool itself, and fetches what a save reads.
func (p *Pool) WarmChanges() { prefetch.Slice(p.changes) }

// WarmDeposit follows [Pool.Warm], and fetches where a confirmed coin goes.
func (p *Pool) WarmDeposit(value bitcoin.Amount) {
	p.till.warmEnd()
	prefetch.End(p.changes)
	p.shelves.warm(shelfOf(value), 1)
}

// WarmOutput follows [Pool.Warm], and fetches where an unconfirmed output is counted.
func (p *Pool) WarmOutput(value bitcoin.Amount) { p.unconfirmed.warm(shelfOf(value), 1) }

// WarmLargest follows [Pool.Warm], and fetches what says how many inputs a payment needs.
func (p *Pool) WarmLargest() {
	if top := p.stocked[Planned].below(shelves); top >= 0 {
		p.shelves.warm(top, 1)
		p.unconfirmed.warm(top, 1)
	}
}

// WarmPick follows [Pool.Warm], and fetches what a pick of about this value searches.
func (p *Pool) WarmPick(value bitcoin.Amount) {
	prefetch.Slice(p.till.tags.Peek())
	prefetch.End(p.changes)
	p.shelves.warm(shelfOf(value), nearShelves)
	p.WarmLargest()
}

// WarmCoin follows [Pool.WarmPick], and fetches the coins that it is likely to choose between.
func (p *Pool) WarmCoin(value bitcoin.Amount) {
	own := shelfOf(value)
	for _, i := range [...]int{own, p.inTill.from(own + 1)} {
		if i >= 0 && p.inTill.has(i) {
			prefetch.Value(p.till.at(p.till.findTag(i, 0)))
		}
	}
}

// warm fetches so many items, from a shelf's place on.
func (b *byShelf[T]) warm(shelf, n int) {
	items := b.items.Peek()[b.place(shelf):]
	prefetch.Slice(items[:min(n, len(items))])
}
