package pool

import (
	"encoding/binary"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// Pool 0 keeps each shelf's confirmed coins in a queue, as every release has stored it. The others use trays.go.

type coinQueue = paged.Queue[bitcoin.Coin]

var coinFormat = paged.Format[bitcoin.Coin]{
	Append: func(dst []byte, c bitcoin.Coin, previous *bitcoin.Coin) []byte { return c.AppendAfter(dst, previous) },
	Read: func(data []byte, c *bitcoin.Coin, first bool) int {
		size, _ := c.ReadNext(data, first)
		return size
	},
}

func (p *Pool) queued() bool { return p.number == 0 }

func (p *Pool) queue(i int) *coinQueue {
	if p.queues[i] == nil {
		p.queues = paged.Writable(p.store, p.queues)
		p.queues[i] = paged.NewBox[coinQueue](p.store)
		*p.queues[i].Get() = paged.NewQueue(p.store, paged.Key{Space: p.space, Part: uint16(i)}, &coinFormat)
	}
	return p.queues[i].Get()
}

// Save writes the pages that have changed, and appends what [Pool.Load] needs to dst.
func (p *Pool) Save(dst []byte) []byte {
	if p.aside != nil {
		p.saveAside()
	}
	if p.search != nil && p.search.Peek().changed {
		p.saveSearch()
	}
	if !p.queued() {
		return p.saveChanges(dst)
	}
	for i, box := range p.queues {
		if box != nil && box.Peek().Used() {
			dst = box.Get().Save(codec.AppendInt(dst, i+1))
			dst = binary.AppendUvarint(dst, uint64(p.stock(i, Confirmed).value))
		}
	}
	return codec.AppendInt(dst, 0)
}

// Load resumes a new pool's confirmed coins from what Save appended. It reads at most one page.
// The caller then tells the pool of the unconfirmed outputs again.
func (p *Pool) Load(r *codec.Reader) {
	if !p.queued() {
		p.loadChanges(r)
		return
	}
	for i := r.Int(shelves) - 1; i >= 0; i = r.Int(shelves) - 1 {
		p.queue(i).Load(r)
		p.loadShelf(i, shelf{stock: stock{p.queue(i).Len(), bitcoin.Amount(r.Uvarint())}})
	}
}

func (p *Pool) loadShelf(i int, s shelf) {
	*p.shelves.get(i) = s
	for stage := range stages {
		p.total[stage].count += s.count
		p.total[stage].value += s.value
		p.stocked[stage].put(i, s.count > 0)
	}
}
