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
//   - The newest coins are in the till, which stays in memory (changes.go). Picks prefer them.
//   - When the till is full, its older coins go on a new page, a tray. That reads nothing.
//   - A shelf names the tray with its newest coin, and each coin there names the tray with the one before.
//   - Taking a coin from a tray rewrites it, or deletes it if that was the last.

const (
	keptCoins = 32 // the least that stowing leaves in the till
	trayCoins = 64 // on a new tray
	// nearShelves is how far above the closest fit a pick goes to save reading a tray: to twice the value.
	nearShelves = 1 << stepBits
)

// A checkpoint lists every run of 64 keys that has a page. So each pool's first trays lie beside other pools'.
const (
	partFirstTrays = shelves + iota
	partLaterTrays
	partInventories
	partAside
	partAsideStocks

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

// Stow puts away what has come in, once that is enough. Call it after adding coins, before a pick or a save.
// The more coins it finds, the fewer shelves share a tray.
func (p *Pool) Stow() {
	if len(p.changes) > maxChanges {
		p.emptyTill()
		p.takeInventory()
	}
}

func (p *Pool) emptyTill() {
	till := p.till.Peek()
	if len(till) < keptCoins+trayCoins {
		return
	}
	full := (len(till) - keptCoins) / trayCoins * trayCoins
	older, kept := till[:full], till[full:]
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
	p.fillTill(slices.Clone(kept))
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

func (p *Pool) addToTill(c bitcoin.Coin) {
	p.till.Insert(len(p.till.Peek()), c)
	p.inTill.put(shelfOf(c.Amount), true)
	if p.unlisted = len(p.changes) > maxChanges; !p.unlisted {
		p.changes = c.AppendAfter(append(p.changes, added), nil)
	}
}

func (p *Pool) takeFromTill(i int) bitcoin.Coin {
	place := p.findInTill(i, 0)
	c := p.till.Peek()[place]
	p.till.Delete(place)
	p.inTill.put(i, p.findInTill(i, place) >= 0)
	p.changes = codec.AppendUvarint(append(p.changes, takenFromTill), uint64(c.Amount))
	return c
}

func (p *Pool) takeFromTray(i int) bitcoin.Coin {
	tray, place := p.readTray(make([]stowed, 0, trayCoins), i)
	taken := tray[place]
	p.writeTray(p.shelves.peek(i).tray, slices.Delete(tray, place, place+1))
	p.leaveTray(taken.Amount, taken.back)
	return taken.Coin
}

func (p *Pool) leaveTray(amount bitcoin.Amount, back uint64) {
	p.shelves.get(shelfOf(amount)).tray -= back
	p.changes = codec.AppendUvarint(codec.AppendUvarint(append(p.changes, takenFromTray), uint64(amount)), back)
}

// readTray appends to dst the tray that has a shelf's newest stowed coin, and returns that coin's place.
func (p *Pool) readTray(dst []stowed, i int) (tray []stowed, place int) {
	return p.readTrayAt(dst, p.shelves.peek(i).tray, i)
}

// readTrayAt is [Pool.readTray] for any tray that has a coin of the shelf.
func (p *Pool) readTrayAt(dst []stowed, number uint64, i int) (tray []stowed, place int) {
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
