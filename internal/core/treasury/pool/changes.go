package pool

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/treasury/paged"
)

// A pool's till and shelves take a few KB, and between two checkpoints most pools gain or lose one coin. So they are
// stored in a page that seldom changes, the inventory, and [Pool.Save] appends only a list of the changes since.
// [Pool.Stow] takes the next inventory, so what is stored doesn't depend on when it was saved.

// These are how many bytes of changes call for that. A longer list means fewer inventories of a busy pool, and a
// larger head for a quiet one.
const (
	ShortList = 512
	LongList  = 2048
)

// The first byte of a change.
const (
	added         byte = iota // to the till: the coin
	takenFromTill             // its amount
	takenFromTray             // its amount, and [stowed.back]
)

func (p *Pool) inventoryKey() paged.Key {
	return paged.Key{Space: p.space, Part: partInventories, Page: uint64(p.number)}
}

func (p *Pool) saveChanges(dst []byte) []byte {
	invariant.Assert(!p.unlisted, "a pool is stowed before it is saved")
	return codec.AppendBytes(codec.AppendBool(dst, p.inventoried), p.changes)
}

// loadChanges makes each change again, which also lists it again.
func (p *Pool) loadChanges(saved *codec.Reader) {
	if p.inventoried = saved.Bool(); p.inventoried {
		p.store.Read(p.inventoryKey(), p.readInventory)
	}
	changes := saved.Bytes(saved.Len())
	p.changes = slices.Grow(p.changes, len(changes))
	paged.Decode(p.inventoryKey(), changes, func(r *codec.Reader) {
		for r.Len() > 0 && r.Err() == nil {
			p.replay(r)
		}
	})
}

func (p *Pool) replay(r *codec.Reader) {
	kind := r.Byte()
	if kind == added {
		var c bitcoin.Coin
		size, _ := c.ReadNext(r.Peek(), true)
		if r.Take(size); size == 0 {
			r.Fail("an added coin is malformed")
		}
		p.Deposit(c)
		return
	}
	amount := bitcoin.ReadAmount(r)
	switch i := shelfOf(amount); {
	case kind == takenFromTill && p.inTill.has(i):
		p.takeFromTill(i)
	case kind == takenFromTray && p.stocked[Confirmed].has(i):
		p.leaveTray(amount, r.Uvarint())
	default:
		r.Fail("a change of kind %d takes a coin of %d, which the pool lacks", kind, amount)
	}
	p.count(amount, Confirmed, stages, -1)
}

func (p *Pool) takeInventory() {
	p.store.Write(p.inventoryKey(), p.appendInventory)
	p.changes, p.inventoried, p.unlisted = paged.Recycle(p.store, p.changes, 2*LongList), true, false
}

// appendInventory stores a shelf's number as the step from the last, and its value as what is above the least possible.
func (p *Pool) appendInventory(dst []byte) []byte {
	dst = codec.AppendUvarint(bitcoin.AppendCoins(dst, p.till.closeGaps(p.store)), p.trays)
	i, last := -1, -1
	for _, s := range p.shelves.items.Peek() {
		if i = p.shelves.set.from(i + 1); s.count > 0 {
			dst = codec.AppendUvarint(codec.AppendInt(dst, i-last), s.count)
			dst = codec.AppendUvarint(dst, uint64(s.value)-s.count*uint64(floor(i)))
			dst, last = codec.AppendUvarint(dst, s.tray), i
		}
	}
	return codec.AppendInt(dst, 0)
}

func (p *Pool) readInventory(r *codec.Reader) {
	p.fillTill(bitcoin.ReadCoins(r, r.Len()))
	p.trays = r.Uvarint()
	for i := -1; ; {
		step := r.Int(shelves - 1 - i)
		if i += step; step == 0 {
			return
		}
		count := r.Uvarint()
		p.loadShelf(i, shelf{stock{count, bitcoin.Amount(r.Uvarint() + count*uint64(floor(i)))}, r.Uvarint()})
	}
}
