package pool

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// Among thousands of pools, two coins in a row seldom belong on the same shelf. With pages for each shelf, every
// deposit, change and input would read and rewrite a page of its own. So all pools but the first share pages among
// their shelves:
//
//   - The newest coins are in the till, which is saved with the pool's figures. Picks prefer them.
//   - When the till is full, its older coins go on a new page, a tray. That reads nothing.
//   - A shelf names the tray with its newest coin, and each coin there names the tray with the one before.
//   - Taking a coin from a tray rewrites it, or deletes it if that was the last.

const (
	tillCoins = 48 // the most that [Pool.Stow] leaves as they are
	keptCoins = 16 // how many it leaves of more
	trayCoins = 64 // the most on a tray
	// nearShelves is how far above the closest fit a pick goes to save reading a tray: to twice the value.
	nearShelves = 1 << stepBits
)

// A checkpoint lists every run of 64 keys that has a page. So each pool's first trays lie beside other pools'.
const (
	partFirstTrays = shelves + iota
	partLaterTrays

	firstTrays = 4
	trayBits   = 40
)

// MaxPools bounds the pools' numbers.
const MaxPools = 1 << (64 - trayBits)

// stowed is a coin on a tray.
type stowed struct {
	bitcoin.Coin
	back uint64 // how many trays earlier its shelf goes on; that is tray 0 for the shelf's last
}

func (p *Pool) trayKey(tray uint64) paged.Key {
	if tray <= firstTrays {
		return paged.Key{Space: p.space, Part: partFirstTrays, Page: uint64(p.number)*firstTrays + tray - 1}
	}
	return paged.Key{Space: p.space, Part: partLaterTrays, Page: uint64(p.number)<<trayBits + tray - 1}
}

// Stow empties a till that is too full. Call it between adding coins and picking any, since a pick searches the till.
// The more coins it finds, the fewer shelves share a tray.
func (p *Pool) Stow() {
	till := p.till.Peek()
	if len(till) <= tillCoins {
		return
	}
	older, kept := till[:len(till)-keptCoins], till[len(till)-keptCoins:]
	order := make([]uint64, len(older))
	for place := range older {
		order[place] = uint64(shelfOf(older[place].Amount))<<32 | uint64(place)
	}
	slices.Sort(order)
	for places := range slices.Chunk(order, trayCoins) {
		tray := make([]stowed, 0, trayCoins)
		p.trays++
		for _, place := range places {
			s := p.shelves.get(int(place >> 32))
			tray, s.tray = append(tray, stowed{older[uint32(place)], p.trays - s.tray}), p.trays
		}
		p.writeTray(p.trays, tray)
	}
	p.fillTill(append(make([]bitcoin.Coin, 0, tillCoins+keptCoins/2), kept...))
}

func (p *Pool) fillTill(coins []bitcoin.Coin) {
	p.till.Replace(coins)
	p.inTill = shelfSet{}
	for i := range coins {
		p.inTill.put(shelfOf(coins[i].Amount), true)
	}
}

// findInTill returns the place of a shelf's oldest coin in the till from a place on, or -1.
func (p *Pool) findInTill(i, from int) int {
	till, low, high := p.till.Peek(), floor(i), floor(i+1)
	for place := from; place < len(till); place++ {
		if till[place].Amount >= low && till[place].Amount < high {
			return place
		}
	}
	return -1
}

func (p *Pool) takeFromTill(i int) bitcoin.Coin {
	place := p.findInTill(i, 0)
	c := p.till.Peek()[place]
	p.till.Delete(place)
	p.inTill.put(i, p.findInTill(i, place) >= 0)
	return c
}

func (p *Pool) takeFromTray(i int) bitcoin.Coin {
	tray, place := p.readTray(make([]stowed, 0, trayCoins), i)
	taken, s := tray[place], p.shelves.get(i)
	p.writeTray(s.tray, slices.Delete(tray, place, place+1))
	s.tray -= taken.back
	return taken.Coin
}

// readTray appends to dst the tray that has a shelf's newest stowed coin, and returns that coin's place.
func (p *Pool) readTray(dst []stowed, i int) (tray []stowed, place int) {
	number := p.shelves.peek(i).tray
	key, place := p.trayKey(number), -1
	var s stowed
	for page := p.store.Get(key); len(page) > 0; dst = append(dst, s) {
		size, _ := s.ReadNext(page, len(dst) == 0)
		back, rest := codec.Uvarint(page[size:])
		if size == 0 || rest <= 0 || back > number {
			paged.Corrupt("page %v: coin %d is malformed", key, len(dst))
		}
		if s.back, page = back, page[size+rest:]; shelfOf(s.Amount) == i {
			place = len(dst)
		}
	}
	if place < 0 {
		paged.Corrupt("page %v has no coin of shelf %d", key, i)
	}
	return dst, place
}

func (p *Pool) writeTray(number uint64, tray []stowed) {
	if len(tray) == 0 {
		p.store.Delete(p.trayKey(number))
		return
	}
	p.store.Write(p.trayKey(number), func(dst []byte) []byte {
		var previous *bitcoin.Coin
		for i := range tray {
			dst, previous = codec.AppendUvarint(tray[i].AppendAfter(dst, previous), tray[i].back), &tray[i].Coin
		}
		return dst
	})
}

// saveTrays stores a shelf's number as the step from the last, and its value as what is above the least possible.
func (p *Pool) saveTrays(dst []byte) []byte {
	dst = codec.AppendUvarint(bitcoin.AppendCoins(dst, p.till.Peek()), p.trays)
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

func (p *Pool) loadTrays(r *codec.Reader) {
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
