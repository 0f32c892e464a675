package treasury

import (
	"math/bits"

	"quorate/internal/base/bitcoin"
)

// After a key is lost, an old wallet has fewer holders than the later ones. An outage can then leave enough signers for those, and too few
// for the old one, which is *stalled*. A template is for ever, so one that spent an old coin would wait for the outage to end, with its
// request and its other coins. So while a wallet is stalled, every pick is vetted, and sets aside the old coins that it meets:
// see [pool.Pool.Vet]. They still count as funds, and a request that can't do without them waits with no template.
//
// Before [holdersAnswer], the order shows an outage only after a few epochs, and a template that was planned before then waits
// for the missing holder. Later plans ask the holders first: see holders.go.

// awayEpochs is after how many without a block a holder counts as away. A wrong guess costs little, so it is far less than silentEpochs.
const awayEpochs = 8

func (g *agreement) away(member int) bool { return g.epoch-g.market.heard[member] >= awayEpochs }

// findStalled comes after an epoch's deposits, in a group that has several wallets.
func (g *group) findStalled() {
	w := &g.wallets
	before := w.signable
	if g.has(holdersAnswer) {
		w.countAnswers(&g.agreement)
	} else {
		w.signable = g.signableByAbsences()
	}
	if w.signable < before { // some treasuries can take coins back
		g.roster.unrated = g.roster.work[later].Len()
	}
	w.everStalled = w.everStalled || w.signable > 0
}

func (g *group) signableByAbsences() (signable int) {
	w, c, present := &g.wallets, g.committee, ^g.membersWhere(g.away)
	signers := func(wallet int) int { return min(bits.OnesCount32(holdersOf(c, wallet)&present), g.charter.Threshold) }
	if latest := c.Wallet().Number(); signers(latest) == g.charter.Threshold { // or no pick would do better than another
		for wallet := 0; signers(wallet) < g.charter.Threshold; wallet++ {
			if w.holdings[wallet].Coins > 0 || w.uncounted > 0 {
				signable = wallet + 1
			}
		}
	}
	return signable
}

// Missed reports whether a wallet is stalled for want of a member. Its next blocks may end that, even in a group that is idle.
func (t *Treasury) Missed(member int) bool {
	g := t.group()
	w := &g.wallets
	return w.signable > 0 && w.able(&g.agreement, w.signable-1)&w.missing(&g.agreement)&(1<<member) != 0
}

// vets reports whether picks must keep off some wallets.
func (a *account) vets() bool { return a.wallets.signable > 0 }

// awaitsHolders reports whether some of the coins that count as [pool.Planned] may be set aside, or come from a template that can't be signed.
func (a *account) awaitsHolders() bool { return a.vets() || a.pool.Aside() > 0 }

// vetted runs a pick. It returns nil, and leaves the pool's worth as it was, if that met a coin of a stalled wallet.
func (a *account) vetted(pick func() []bitcoin.Coin) []bitcoin.Coin {
	if !a.vets() {
		return pick()
	}
	coins, setAside := a.pool.Vet(a.wallets.signable, pick, a.flights.unspend)
	a.backlog.more = a.backlog.more || setAside > 0 // the next try meets other coins
	return coins
}

// offerVetted is [account.offer] while a wallet is stalled. No payment stays open then, since its pick could still fail.
func (a *account) offerVetted(r *record, p *pass) way {
	b := a.billOf(r)
	a.fanOut(a.termsAt(b, a.rate, 0).need, p)
	for {
		if way := a.openAlone(r, b, p); way != payNow {
			return way
		}
		before, splits := a.pool.Aside(), a.maySplitChange(&p.open)
		if inputs := a.vetted(func() []bitcoin.Coin { return a.takeInputs(nil, &p.open) }); inputs != nil {
			a.payFrom(inputs, splits, p)
			return payNow
		}
		p.open.requests = p.open.requests[:0]
		setAside := int(a.pool.Aside() - before)
		p.budget -= setAside
		if setAside == 0 || p.budget <= 0 {
			return awaitCoins
		}
	}
}

// mayBuildOn reports whether the outputs of a template in the mempool are sure to lie in no stalled wallet.
func (a *account) mayBuildOn(l *link) bool {
	if !a.vets() {
		return true
	}
	own := l.wallet
	if a.wallet.Owns(l.Outputs[0].Script) {
		own = min(own, l.firstWallet)
	}
	return int(own) >= a.wallets.signable
}
