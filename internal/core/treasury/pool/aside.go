package pool

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// While too few signers can sign for an old wallet, picks must do without its coins. The shelves don't know which those are. So
// such a pick is vetted afterwards. If it has met any, it is undone, and those are *set aside*: they go in a queue, and count as
// [Planned], like any coin that will be back. No pick may go up to that stage meanwhile.

// aside is a pool's coins that are set aside.
type aside struct {
	coins   coinQueue
	shelves [shelves]stock
	due     uint64 // so many at the front are to go back
	below   int    // the rest lie in wallets below this one
}

// A spend is an unconfirmed output that a pick under [Pool.Vet] has taken.
type spend struct {
	ref   Ref
	stage Stage
	coin  bitcoin.Coin
}

// Vet runs a pick, and returns its coins if none lies in a wallet below oldest. Otherwise it undoes the pick, and returns how many
// coins it has set aside. That is none if only unconfirmed ones were in the way. unspend undoes [Outputs.Spend].
func (p *Pool) Vet(oldest int, pick func() []bitcoin.Coin, unspend func(Ref)) (coins []bitcoin.Coin, setAside int) {
	var spends []spend
	p.spends = &spends
	coins = pick()
	p.spends = nil
	if !slices.ContainsFunc(coins, func(c bitcoin.Coin) bool { return c.Wallet() < oldest }) {
		return coins, 0
	}
	for _, s := range slices.Backward(spends) {
		unspend(s.ref)
		p.putBack(s)
	}
	for _, c := range coins {
		switch {
		case slices.ContainsFunc(spends, func(s spend) bool { return s.coin == c }):
		case c.Wallet() < oldest:
			p.setAside(c)
			setAside++
		default:
			p.Deposit(c)
		}
	}
	p.Stow(LongList, 0)
	return nil, setAside
}

// putBack puts an output back at the head of its list.
func (p *Pool) putBack(s spend) {
	u := p.count(s.coin.Amount, s.stage, stages, +1)
	refs := &u.submitted
	if s.stage == Planned {
		refs = &u.planned
	}
	*refs = slices.Concat([]Ref{s.ref}, *refs)
}

func (p *Pool) setAside(c bitcoin.Coin) {
	a := p.openAside()
	a.coins.Push(c)
	a.shelves[shelfOf(c.Amount)].add(c.Amount, +1)
	a.below = max(a.below, c.Wallet()+1)
	p.count(c.Amount, Planned, stages, +1)
}

func (p *Pool) openAside() *aside {
	if p.aside == nil {
		p.aside = paged.NewBox[aside](p.store)
		p.aside.Get().coins = paged.NewQueue(p.store, paged.Key{Space: p.space, Part: partAside, Page: uint64(p.number) << trayBits}, &coinFormat)
	}
	return p.aside.Get()
}

// Aside returns how many coins are set aside.
func (p *Pool) Aside() uint64 {
	if p.aside == nil {
		return 0
	}
	return p.aside.Peek().coins.Len()
}

// AsideValue returns what they hold.
func (p *Pool) AsideValue() (value bitcoin.Amount) {
	if p.Aside() == 0 {
		return 0
	}
	for _, s := range &p.aside.Peek().shelves {
		value += s.value
	}
	return value
}

// Restore begins to put back all that is set aside, if any of it lies in a wallet from oldest on.
// It moves up to so many coins. Call [Pool.Stow] afterwards.
func (p *Pool) Restore(oldest int, most uint64) {
	if p.Aside() == 0 {
		return
	}
	a := p.aside.Get()
	if a.below > oldest {
		a.due, a.below = a.coins.Len(), 0
	}
	for range min(a.due, most) {
		c := a.coins.Pop()
		a.due--
		a.shelves[shelfOf(c.Amount)].add(c.Amount, -1)
		p.count(c.Amount, Planned, stages, -1)
		p.Deposit(c)
	}
}

// Restoring reports whether the last [Pool.Restore] left some that are due.
func (p *Pool) Restoring() bool { return p.aside != nil && p.aside.Peek().due > 0 }

func (p *Pool) asideKey() paged.Key {
	return paged.Key{Space: p.space, Part: partAsideStocks, Page: uint64(p.number)}
}

func (p *Pool) saveAside() {
	a := p.aside.Get()
	page := codec.AppendInt(codec.AppendUvarint(a.coins.Save(nil), a.due), a.below)
	for i, s := range a.shelves {
		if s.count > 0 {
			page = codec.AppendUvarint(codec.AppendUvarint(codec.AppendInt(page, i), s.count), uint64(s.value))
		}
	}
	p.store.Set(p.asideKey(), page)
}

// LoadAside follows [Pool.Load], unless the pool can't ever have set a coin aside. It reads one page. Call [Pool.SetPrice] afterwards.
func (p *Pool) LoadAside() {
	p.store.ReadIfAny(p.asideKey(), func(r *codec.Reader) {
		a := p.openAside()
		a.coins.Load(r)
		a.due, a.below = r.Uvarint(), r.Int(bitcoin.MaxWallets)
		for r.Len() > 0 && r.Err() == nil {
			i, s := r.Int(shelves-1), stock{r.Uvarint(), bitcoin.Amount(r.Uvarint())}
			a.shelves[i], p.unconfirmed.get(i).stock[Planned] = s, s
			p.total[Planned].count += s.count
			p.total[Planned].value += s.value
			p.stocked[Planned].put(i, true)
		}
	})
}
