package pool

import (
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// The shelves don't know which of their coins lie in old wallets. So a *walk* goes through a shelf, over as many epochs as that
// takes, and removes the old coins from among the others. Picks go on meanwhile.
//
// Invariant: from [Pool.Seek] on, each confirmed old coin is on a shelf that has a walk, and that walk has yet to reach it.

// Ranks is the number of ranks. Each spans four doublings of value.
const Ranks = (shelves-1)>>rankBits + 1

const (
	rankBits = stepBits + 2
	// trayWork is what reading a tray counts for, in coins.
	trayWork = 16
)

// search is what a pool has once it has looked for old coins.
type search struct {
	walks   []walk // by ascending shelf
	ranks   uint16 // see [Pool.Enlist]
	changed bool   // it differs from its page
}

// A walk always begins with the till. It then follows the shelf's trays, from the newest down.
type walk struct {
	shelf int
	after uint64 // the last tray that it has left a coin on, or 0; in pool 0, how many coins it has yet to see
	end   uint64 // this tray and the older ones have no old coin
	again uint64 // unless it is 0, a late coin may lie on this tray or a newer one
}

// A Haul bounds what [Pool.TakeOld] does.
type Haul struct {
	Least bitcoin.Amount // the value of each coin
	Coins int
	Value bitcoin.Amount // of all coins together; a single one may have more
	Work  int            // about how many coins it reads
}

// hauling is a [Haul] under way.
type hauling struct {
	Haul
	coins []bitcoin.Coin
	full  bool
}

// add reports whether there was room for a coin.
func (h *hauling) add(c bitcoin.Coin) bool {
	if h.full || len(h.coins) > 0 && c.Amount > h.Value {
		h.full = true
		return false
	}
	h.coins, h.Value = append(h.coins, c), h.Value-c.Amount
	h.full = len(h.coins) == h.Coins
	return true
}

func (h *hauling) goesOn() bool { return !h.full && h.Work > 0 }

// RankOf returns the rank of a coin.
func RankOf(value bitcoin.Amount) int { return shelfOf(value) >> rankBits }

// RankFloor returns the least value in a rank.
func RankFloor(rank int) bitcoin.Amount { return floor(rank << rankBits) }

// Seek makes the wallets below present count as old, from now on. Unless they did already, every shelf gets a new walk.
func (p *Pool) Seek(present int) {
	if present == p.present {
		return
	}
	if p.search == nil {
		p.search = paged.NewBox[search](p.store)
	}
	s, set := p.changeSearch(), &p.stocked[Confirmed]
	p.present, s.walks = present, nil
	for i := set.from(0); i >= 0; i = set.from(i + 1) {
		w := walk{shelf: i}
		if p.queued() {
			w.after = p.stock(i, Confirmed).count
		}
		s.walks = append(s.walks, w)
	}
}

func (p *Pool) changeSearch() *search {
	s := p.search.Get()
	s.changed = true
	return s
}

// noteOld follows an old coin's arrival on a shelf.
func (p *Pool) noteOld(i int) {
	s, newest := p.changeSearch(), p.shelves.peek(i).tray
	at, found := slices.BinarySearchFunc(s.walks, i, func(w walk, i int) int { return cmp.Compare(w.shelf, i) })
	if !found {
		s.walks = slices.Insert(s.walks, at, walk{shelf: i, end: newest})
	}
	switch w := &s.walks[at]; {
	case p.queued():
		w.after = p.stock(i, Confirmed).count
	case w.after > 0 && w.again == 0: // the till may put it on a tray that the walk has passed
		w.again = p.trays + 1
	}
}

// LargestOld returns bounds on the value of the largest coin that may be old, or zeros if there is none.
func (p *Pool) LargestOld() (least, most bitcoin.Amount) {
	if p.search == nil || len(p.search.Peek().walks) == 0 {
		return 0, 0
	}
	walks := p.search.Peek().walks
	i := walks[len(walks)-1].shelf
	return floor(i), floor(i+1) - 1
}

// TakeOld removes confirmed coins of old wallets, from the highest shelf down. It may find none, and the next call goes on from there.
func (p *Pool) TakeOld(bounds Haul) []bitcoin.Coin {
	s, h := p.changeSearch(), hauling{Haul: bounds}
	for h.goesOn() && len(s.walks) > 0 && s.walks[len(s.walks)-1].shelf >= shelfFor(h.Least) {
		if p.advance(&s.walks[len(s.walks)-1], &h) {
			s.walks = s.walks[:len(s.walks)-1]
		}
	}
	for _, c := range h.coins {
		p.count(c.Amount, Confirmed, stages, -1)
	}
	if len(h.coins) > 0 && !p.queued() { // the list of changes can't tell of a coin from the middle
		p.takeInventory()
	}
	return h.coins
}

// advance reports whether the walk is over.
func (p *Pool) advance(w *walk, h *hauling) bool {
	h.Work--
	switch {
	case !p.stocked[Confirmed].has(w.shelf):
		return true
	case p.queued():
		return p.walkQueue(w, h)
	}
	taken := func(c bitcoin.Coin) bool { return shelfOf(c.Amount) == w.shelf && c.Wallet() < p.present && h.add(c) }
	if p.inTill.has(w.shelf) {
		p.fillTill(slices.DeleteFunc(slices.Collect(p.till.all()), taken))
	}
	for h.goesOn() {
		switch {
		case p.siftTray(w, h, taken):
		case w.again == 0:
			return true
		default:
			*w = walk{shelf: w.shelf, end: w.again - 1}
		}
	}
	return false
}

// walkQueue puts each coin that stays at the back of its queue.
func (p *Pool) walkQueue(w *walk, h *hauling) bool {
	q := p.queue(w.shelf)
	for w.after = min(w.after, q.Len()); w.after > 0 && h.goesOn(); w.after-- {
		c := q.Peek()
		if c.Wallet() >= p.present {
			q.Push(c)
		} else if !h.add(c) {
			break
		}
		q.Pop()
		h.Work--
	}
	return w.after == 0
}

// siftTray removes the taken coins from a walk's next tray, and mends the shelf's chain. It reports false if no tray is left.
func (p *Pool) siftTray(w *walk, h *hauling, taken func(bitcoin.Coin) bool) bool {
	onShelf := func(s stowed) bool { return shelfOf(s.Amount) == w.shelf }
	newer, number := p.readTray(w.after), p.shelves.peek(w.shelf).tray
	link := slices.IndexFunc(newer, onShelf)
	if link >= 0 {
		number = w.after - newer[link].back
	} else { // picks may have taken all that the walk had left
		w.after = 0
	}
	if number <= w.end {
		return false
	}
	h.Work -= trayWork
	tray := p.readTray(number)
	first, before := slices.IndexFunc(tray, onShelf), len(tray)
	if first < 0 {
		paged.Corrupt("page %v has no coin of shelf %d", p.trayKey(number), w.shelf)
	}
	back := tray[first].back
	tray = slices.DeleteFunc(tray, func(s stowed) bool { return taken(s.Coin) })
	switch first = slices.IndexFunc(tray, onShelf); {
	case first >= 0:
		tray[first].back = back
	case link >= 0:
		newer[link].back += back
		p.writeTray(w.after, newer)
	default:
		p.shelves.get(w.shelf).tray -= back
	}
	if len(tray) == 0 {
		p.store.Delete(p.trayKey(number))
	} else if len(tray) < before {
		p.writeTray(number, tray)
	}
	if first >= 0 && !h.full {
		w.after = number
	}
	return true
}

// readTray returns nil for tray 0, and for one that is gone.
func (p *Pool) readTray(number uint64) (tray []stowed) {
	if number == 0 {
		return nil
	}
	c := trayCursor{number: number, key: p.trayKey(number)}
	for c.page = p.store.Find(c.key); c.next(); {
		tray = append(tray, c.stowed)
	}
	return tray
}

// Enlisted reports whether the pool has a place in its group's queue for a rank.
func (p *Pool) Enlisted(rank int) bool { return p.search.Peek().ranks>>rank&1 == 1 }

// Enlist notes that it has got such a place, or has left it.
func (p *Pool) Enlist(rank int, in bool) {
	s := p.changeSearch()
	s.ranks &^= 1 << rank
	if in {
		s.ranks |= 1 << rank
	}
}

func (p *Pool) searchKey() paged.Key {
	return paged.Key{Space: p.space, Part: partSearches, Page: uint64(p.number)}
}

func (p *Pool) saveSearch() {
	s := p.search.Get()
	s.changed = false
	p.store.Write(p.searchKey(), func(page []byte) []byte {
		page = codec.AppendInt(codec.AppendInt(page, p.present), int(s.ranks))
		for _, w := range s.walks {
			page = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(codec.AppendInt(page, w.shelf), w.after), w.end), w.again)
		}
		return page
	})
}

// LoadSearch follows [Pool.Load], unless [Pool.Seek] can't ever have been called. It reads one page.
func (p *Pool) LoadSearch() {
	p.store.ReadIfAny(p.searchKey(), func(r *codec.Reader) {
		p.search = paged.NewBox[search](p.store)
		s := p.search.Get()
		p.present, s.ranks = r.Int(bitcoin.MaxWallets-1), uint16(r.Int(1<<Ranks-1))
		for r.Len() > 0 && r.Err() == nil {
			s.walks = append(s.walks, walk{r.Int(shelves - 1), r.Uvarint(), r.Uvarint(), r.Uvarint()})
		}
	})
}
