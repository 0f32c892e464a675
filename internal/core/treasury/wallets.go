package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/identity/charter"
)

// An amendment can begin a new wallet. Each treasury keeps one pool, in which a coin's address says which wallet it lies in.
//
// The era's last epoch has the ledger watch the wallet, and notes the number of the next template. That and all later ones
// pay their change to the new wallet. Earlier ones keep theirs, and so their txids, however long they stay in flight.
//
// From its second wallet on, the group counts what each holds. No epoch could visit all treasuries for the first count. So each
// adds its coins when it is next woken, before anything happens to them, and the next epochs wake them all in turn.

// censusTurn is how many treasuries an epoch wakes for that.
const censusTurn = 256

// Holding is what a group has in one wallet: the coins that no template has taken, frozen ones too, with the change of templates in flight.
type Holding struct {
	Coins  uint64
	Amount bitcoin.Amount
}

// wallets is zero, and has no page, while the group has only the charter's.
type wallets struct {
	latest   int
	first    [bitcoin.MaxWallets]uint64 // the first template of each
	holdings [bitcoin.MaxWallets]Holding
	frozen   [bitcoin.MaxWallets]uint64 // how many of each one's coins are

	censusAfter uint64 // the epoch that began the second wallet
	uncounted   uint32 // the treasuries below this number may have yet to add their coins

	signable    int // the wallets below this one are stalled: see signable.go
	everStalled bool
	holders     holders

	closed
	survey survey
	late   late
}

// busy is their part of [Treasury.Busy].
func (w *wallets) busy() bool { return w.uncounted > 0 || w.holders.waiting }

// of returns the wallet that takes a template's change.
func (w *wallets) of(template uint64) int {
	n := w.latest
	for n > 0 && template < w.first[n] {
		n--
	}
	return n
}

// count adds a coin to its wallet's holding, or with -1 takes it off.
func (w *wallets) count(wallet int, amount bitcoin.Amount, sign int) {
	w.holdings[wallet].add(amount, sign)
}

// countFrozen adds a deposit that is frozen, or with -1 takes it off.
func (w *wallets) countFrozen(c *bitcoin.Coin, sign int) {
	if w.latest > 0 {
		w.count(c.Wallet(), c.Amount, sign)
		w.frozen[c.Wallet()] += uint64(sign)
	}
}

// countTemplate follows a new template of a group that has several wallets.
func (a *account) countTemplate(f *flight) {
	for i := range f.Inputs {
		a.wallets.count(f.Inputs[i].Wallet(), f.Inputs[i].Amount, -1)
	}
	for i, amount := range a.unspentOutputs(f, 0) {
		a.wallets.count(f.walletOf(i+f.firstOwn()), amount, +1)
	}
	if first := f.Outputs[0]; a.wallet.OwnedIn(0, a.wallets.open-1, first.Script) { // only before [closedAreBarred]
		a.noteUncredited(first.Amount, +1) // the ledger takes that for change, so no deposit follows
	}
}

// joinCensus comes first when an account is woken.
func (a *account) joinCensus() {
	if w := a.wallets; w.latest > 0 && a.woken <= w.censusAfter {
		coins, amount := a.pool.Total(pool.Planned)
		w.holdings[0].Coins += coins + a.screening.apart.Coins - a.screening.leaving.Coins
		w.frozen[0] += a.screening.apart.Coins - a.screening.leaving.Coins
		w.holdings[0].Amount += amount + a.screening.apart.Amount - a.screening.leaving.Amount
	}
}

func (t *Treasury) takeCensus() {
	w := &t.group().wallets
	for range min(w.uncounted, censusTurn) {
		w.uncounted--
		t.wake(w.uncounted)
	}
}

// beginWallet comes after the last templates of an era that ends with a new wallet.
func (t *Treasury) beginWallet(p *charter.Replacement) {
	g := t.group()
	w := &g.wallets
	if w.latest == 0 {
		w.censusAfter, w.uncounted = g.epoch, g.roster.count
	}
	w.latest++
	w.first[w.latest] = g.flights.next
	g.roster.ranges.Push(ledger.Range{Wallet: string(g.committeeAfter(p).Wallet().WitnessScript()), From: t.Horizon()})
}

// committeeAfter is for a replacement that has been checked.
func (g *agreement) committeeAfter(p *charter.Replacement) *charter.Committee {
	next, err := g.committee.After(p)
	if err != nil {
		paged.Corrupt("the replacement was checked, yet: %v", err)
	}
	return next
}

// list returns nil for a group that has one wallet.
func (w *wallets) list() []Holding {
	if w.latest == 0 {
		return nil
	}
	return slices.Clone(w.holdings[:w.latest+1])
}

var walletsKey = paged.Key{Space: spaceRoster, Part: partWallets}

func (w *wallets) save(s *paged.Store) {
	if w.latest == 0 {
		return
	}
	page := appendNumbers(nil, uint64(w.latest), w.censusAfter, uint64(w.uncounted), uint64(w.signable))
	page = codec.AppendBool(page, w.everStalled)
	for n, h := range w.holdings[:w.latest+1] {
		page = appendNumbers(page, w.first[n], h.Coins, uint64(h.Amount))
	}
	if w.frozen != [bitcoin.MaxWallets]uint64{} {
		page = appendNumbers(page, w.frozen[:w.latest+1]...)
	}
	s.Set(walletsKey, page)
}

func (w *wallets) load(s *paged.Store) {
	w.holders.load(s)
	s.ReadIfAny(walletsKey, func(r *codec.Reader) {
		w.latest, w.censusAfter, w.uncounted = r.Int(bitcoin.MaxWallets-1), r.Uvarint(), uint32(r.Int(charter.MaxTreasuries))
		w.signable, w.everStalled = r.Int(w.latest), r.Bool()
		for n := range w.latest + 1 {
			w.first[n], w.holdings[n] = r.Uvarint(), Holding{r.Uvarint(), bitcoin.Amount(r.Uvarint())}
		}
		for n := 0; n <= w.latest && r.Len() > 0; n++ {
			w.frozen[n] = r.Uvarint()
		}
	})
}
