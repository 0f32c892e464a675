package pool

import (
	"iter"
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
//   - When the till is full, its older coins go on a new page, a tray, but for the largest. That reads nothing.
//   - A shelf names the tray with its newest coin, and each coin there names the tray with the one before.
//   - Taking a coin from a tray rewrites it, or deletes it if that was the last.

const (
	keptCoins = 32                                       // the least that stowing leaves in the till
	trayCoins = 64                                       // on a new tray
	tillRoom  = 2 * (keptCoins + LargeCoins + trayCoins) // the most that a till keeps once it was emptied
	// nearShelves is how far above the closest fit a pick goes to save reading a tray: to twice the value.
	nearShelves = 1 << stepBits
)

// LargeCoins is how many of the largest a till should keep. Deposits are smaller than withdrawals, so the large coins are
// soon wanted again, and most of the small ones never are.
const LargeCoins = 24

// A checkpoint lists every run of 64 keys that has a page. So each pool's first trays lie beside other pools'.
const (
	partFirstTrays = shelves + iota
	partLaterTrays
	partInventories
	partAside
	partAsideStocks
	partSearches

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

// Stow puts away what has come in, once the changes pass [ShortList] or [LongList]. Call it after adding coins, before a pick or a save.
// The more coins it finds, the fewer shelves share a tray. So many of the largest stay in the till, besides the newest.
func (p *Pool) Stow(list, largest int) {
	if p.NeedsStowing(list) {
		p.emptyTill(largest)
		p.takeInventory()
	}
}

// NeedsStowing reports whether [Pool.Stow] would do anything.
func (p *Pool) NeedsStowing(list int) bool { return len(p.changes) > list }

func (p *Pool) emptyTill(largest int) {
	till := p.till.closeGaps(p.store)
	if len(till) < keptCoins+largest+trayCoins {
		return
	}
	full := (len(till) - keptCoins - largest) / trayCoins * trayCoins
	older, newest := till[:full+largest], till[full+largest:]
	order := make([]uint64, len(older))
	for place := range older {
		order[place] = uint64(shelfOf(older[place].Amount))<<32 | uint64(place)
	}
	slices.Sort(order)
	for places := range slices.Chunk(order[:full], trayCoins) {
		tray := make([]stowed, 0, trayCoins)
		p.trays++
		for _, place := range places {
			s := p.shelves.get(int(place >> 32))
			tray, s.tray = append(tray, stowed{older[uint32(place)], p.trays - s.tray}), p.trays
		}
		p.writeTray(p.trays, tray)
	}
	kept := make([]bitcoin.Coin, 0, LargeCoins)
	for _, place := range order[full:] {
		kept = append(kept, older[uint32(place)])
	}
	p.fillTill(append(append(paged.Recycle(p.store, till, tillRoom), kept...), newest...))
}

func (p *Pool) fillTill(coins []bitcoin.Coin) {
	p.till.fill(p.store, coins)
	p.inTill = shelfSet{}
	for i := range coins {
		p.inTill.put(shelfOf(coins[i].Amount), true)
	}
}

func (p *Pool) addToTill(c bitcoin.Coin) {
	p.till.add(c)
	p.inTill.put(shelfOf(c.Amount), true)
	if p.unlisted = len(p.changes) > LongList; !p.unlisted {
		p.changes = c.AppendAfter(append(p.changes, added), nil)
	}
}

func (p *Pool) takeFromTill(i int) bitcoin.Coin {
	place := p.till.find(i, 0)
	c := p.till.take(place)
	p.inTill.put(i, p.till.find(i, place) >= 0)
	p.changes = codec.AppendUvarint(append(p.changes, takenFromTill), uint64(c.Amount))
	return c
}

func (p *Pool) takeFromTray(i int) bitcoin.Coin {
	at := p.newestOnTray(i)
	if rest := at.without(); len(rest) > 0 {
		p.store.Set(at.key, rest)
	} else {
		p.store.Delete(at.key)
	}
	p.leaveTray(at.Amount, at.back)
	return at.Coin
}

func (p *Pool) leaveTray(amount bitcoin.Amount, back uint64) {
	p.shelves.get(shelfOf(amount)).tray -= back
	p.changes = codec.AppendUvarint(codec.AppendUvarint(append(p.changes, takenFromTray), uint64(amount)), back)
}

// A trayCursor is at one coin of a tray. Those lie by ascending shelf, and then oldest first.
type trayCursor struct {
	stowed
	previous bitcoin.Coin // unless it is the first
	from, to int          // its place in the page

	number uint64
	key    paged.Key
	page   []byte
}

// next moves on to the following coin, if there is one.
func (c *trayCursor) next() bool {
	if c.to == len(c.page) {
		return false
	}
	c.previous, c.from = c.Coin, c.to
	size, _ := c.ReadNext(c.page[c.from:], c.from == 0)
	back, rest := codec.Uvarint(c.page[c.from+size:])
	if size == 0 || rest <= 0 || back > c.number {
		paged.Corrupt("page %v: the coin at byte %d is malformed", c.key, c.from)
	}
	c.back, c.to = back, c.from+size+rest
	return true
}

// without returns a new page that lacks the coin. Only the following one is written anew, since it may have shared a txid.
func (c *trayCursor) without() []byte {
	var previous *bitcoin.Coin
	if c.from > 0 {
		previous = &c.previous
	}
	page, following := append(make([]byte, 0, len(c.page)), c.page[:c.from]...), *c
	if following.next() {
		page = following.append(page, previous)
	}
	return append(page, c.page[following.to:]...)
}

func (s *stowed) append(dst []byte, previous *bitcoin.Coin) []byte {
	return codec.AppendUvarint(s.AppendAfter(dst, previous), s.back)
}

// onTray yields a cursor at each of a shelf's coins on a tray, which must have one.
func (p *Pool) onTray(number uint64, i int) iter.Seq[*trayCursor] {
	return func(yield func(*trayCursor) bool) {
		c, found := trayCursor{number: number, key: p.trayKey(number)}, false
		for c.page = p.store.Get(c.key); c.next() && shelfOf(c.Amount) <= i; {
			if shelfOf(c.Amount) < i {
				continue
			}
			found = true
			if !yield(&c) {
				return
			}
		}
		if !found {
			paged.Corrupt("page %v has no coin of shelf %d", c.key, i)
		}
	}
}

// newestOnTray returns a cursor at a shelf's newest stowed coin.
func (p *Pool) newestOnTray(i int) (newest trayCursor) {
	for c := range p.onTray(p.shelves.peek(i).tray, i) {
		newest = *c
	}
	return newest
}

func (p *Pool) writeTray(number uint64, tray []stowed) {
	p.store.Write(p.trayKey(number), func(dst []byte) []byte {
		var previous *bitcoin.Coin
		for i := range tray {
			dst, previous = tray[i].append(dst, previous), &tray[i].Coin
		}
		return dst
	})
}
