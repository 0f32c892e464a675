package sim

import (
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// closesWallets reports whether the operators also vote to close old wallets, whose former holders then spend what lies there.
// They do in two of three seeds that change wallets, after the first hundred.
func (w *world) closesWallets() bool { return w.changesWallets() && w.Seed%1e6 >= 100 && w.Seed%3 != 0 }

// In the second hundred thousand of those seeds, operators add treasuries and addresses only once they have voted to close a wallet.
const firstGrowingLate = firstMany + firstRekeying + 100_000

func (w *world) growsLate() bool {
	return w.closesWallets() && w.Seed%1e6/1e5 == 1
}

// closures is what the checks know of the closed wallets.
type closures struct {
	cuts       []closureCut
	allowed    map[uint64]bitcoin.Amount // by version of the group's rules: the most that a vote would write off
	known      map[uint64]knownAtVote    // likewise
	stillOpen  map[uint64]uint64         // likewise: the last position that a plan has applied before the closing point
	barred     map[string]bitcoin.Place  // by script: the closed wallets' addresses that were watched at their vote
	unrecorded bool                      // some wallet has closed under a plan that keeps no records
	attended   uint64                    // the last [treasury.Closing.Amended] that has awaited frozen deposits
	highest    int                       // no vote has been to close this wallet, or a later one
	writtenOff [mostTreasuries]bitcoin.Amount
	lastTotal  bitcoin.Amount // that was written off by the end of the last closing
	taken      []takenCoin    // by the leavers
	spends     []bitcoin.TxID // theirs
}

// A closureCut says from which of the feed's deposits on the wallets below a number are closed.
type closureCut struct{ below, deposit int }

// A takenCoin is no longer unspent on the ledger, and that changes none of the group's figures.
type takenCoin struct {
	at     bitcoin.Place
	amount bitcoin.Amount
}

// voteToClose names a sum that is too small, just enough, or ample.
func (w *world) voteToClose() {
	c, left := w.group.Committee, bitcoin.Amount(0)
	below := c.Open() + 1 + w.rng.IntN(c.Wallet().Number()-c.Open())
	for _, p := range w.honestPlans() {
		if held := p.replica.Treasury().Overview().Wallets; len(held) > below {
			left = 0
			for _, h := range held[:below] {
				left += h.Amount
			}
		}
	}
	w.putToOperators(w.closure(below, pick(w, left/2, left, left+1e7, left+1e10, left+1e10)))
}

func (w *world) closure(below int, writeOff bitcoin.Amount) charter.Change {
	p := &charter.Replacement{Closes: charter.Closure{Below: below}, WriteOff: writeOff}
	w.logf("the operators vote to close the wallets below %d, and to write off %d", below, p.WriteOff)
	change := w.propose(p)
	if w.closures.allowed == nil {
		w.closures.allowed, w.closures.known = map[uint64]bitcoin.Amount{}, map[uint64]knownAtVote{}
		w.closures.barred, w.closures.stillOpen = map[string]bitcoin.Place{}, map[uint64]uint64{}
	}
	w.noteKnown(change.Version)
	w.closures.allowed[change.Version] = max(w.closures.allowed[change.Version], p.WriteOff)
	w.closures.highest = max(w.closures.highest, below)
	return change
}

func awaitsFrozen(t *treasury.Treasury) bool {
	return t != nil && t.Overview().Closed.Awaits == treasury.AwaitsScreening
}

// attendToFrozen does what the manual says of a closing that frozen deposits hold up: the approver releases them, or the operators cancel it.
func (w *world) attendToFrozen(c treasury.Closing) {
	w.count("closures: awaited frozen deposits")
	w.closures.attended = c.Amended
	cancels := w.oneIn(3)
	waits := func(p *process) bool {
		return awaitsFrozen(p.replica.Treasury()) && p.replica.Treasury().Closing().Amended == c.Amended
	}
	var attend func()
	attend = func() {
		if w.closures.attended != c.Amended || !w.stormy && !slices.ContainsFunc(w.honestPlans(), waits) {
			return
		}
		w.after(time.Second, attend)
		switch {
		case !slices.ContainsFunc(w.honestPlans(), waits):
		case cancels:
			w.putToOperators(w.repeal())
		default:
			w.releaseWhere(func(o *outsider) bool {
				return w.ledger.places[o.Outpoint].Wallet() < c.Replaces.Closes.Below && !o.spent
			})
		}
	}
	w.after(w.between(time.Second, 5*time.Second), attend)
}

func isWriteOff(e treasury.Event) bool {
	return e.Transaction != nil && e.Transaction.Kind == "write_off"
}

// noteWriteOff takes the first telling of its event.
func (w *world) noteWriteOff(n *node, t *treasury.Transaction) {
	w.count("closures: written off")
	w.closures.writtenOff[t.Treasury] += t.Amount
	var spare bitcoin.Amount
	for _, sum := range w.closures.allowed {
		spare += sum
	}
	for _, sum := range w.closures.writtenOff {
		spare -= sum
	}
	if spare < 0 {
		w.fail("closures: %v has written off %d more than all votes name", n, -spare)
	}
}

// fedDeposit is one coin of the feed.
type fedDeposit struct {
	bitcoin.Coin
	at       bitcoin.Place
	position uint64
}

func (c *chain) fedDeposits() (all []fedDeposit) {
	for _, e := range c.feed {
		for _, d := range e.Deposits {
			for _, coin := range d.Coins {
				all = append(all, fedDeposit{coin, d.Place(), e.Position})
			}
		}
	}
	return all
}

// uncredited returns the deposits to wallets that were closed by then.
func (w *world) uncredited() (late []fedDeposit) {
	if len(w.closures.cuts) == 0 {
		return nil
	}
	for i, d := range w.ledger.fedDeposits() {
		if slices.ContainsFunc(w.closures.cuts, func(c closureCut) bool { return d.at.Wallet() < c.below && i >= c.deposit }) {
			late = append(late, d)
		}
	}
	return late
}

func (w *world) isUncredited(coin bitcoin.Outpoint) bool {
	if len(w.closures.cuts) == 0 || w.ledger.places[coin].Wallet() >= w.group.Committee.Open() {
		return false
	}
	return slices.ContainsFunc(w.uncredited(), func(d fedDeposit) bool { return d.Outpoint == coin })
}

// noteClosure takes a committee that has just closed wallets, with the last state of the era before.
//
// Only before plan 8, and only on the simulated ledger, does the chain of eras have the closing point. Otherwise the plan's count
// gives the cut, which must not lie before any epoch that still awaited that point. [world.auditPlaces] checks it coin by coin.
func (w *world) noteClosure(c charter.Closure, plan *treasury.Treasury) {
	w.count("closures: closed")
	fed := w.ledger.fedDeposits()
	countBefore := func(position uint64) int {
		n, _ := slices.BinarySearchFunc(fed, position, func(d fedDeposit, position uint64) int { return int(d.position) - int(position) })
		return n
	}
	w.closures.cuts = append(w.closures.cuts, closureCut{c.Below, countBefore(plan.Position() + 1)})
	cut, unapplied := &w.closures.cuts[len(w.closures.cuts)-1], func(d fedDeposit) bool { return d.position > plan.Position() }
	for cut.deposit > 0 && uint64(len(slices.DeleteFunc(w.uncredited(), unapplied))) < plan.Overview().Closed.Uncredited.Coins {
		cut.deposit--
	}
	if plan.Version() < recordingPlan && !w.ledger.onBitcoin() {
		cut.deposit = countBefore(c.From)
	} else if open := w.closures.stillOpen[plan.Closing().Amended-1]; cut.deposit < countBefore(open+1) && !w.check.restored {
		w.fail("closures: a deposit up to position %d is not credited, though the closing point came later", open)
	}
	w.checkGivenUp(c.Below, plan)
	for _, t := range w.ledger.mempool {
		w.checkOpen(t, c.Below)
	}
}

func (w *world) checkOpen(t *bitcoin.Template, open int) {
	if oldest, _ := t.Wallets(); oldest < open && !w.ledger.confirmed[t.ID()] {
		w.fail("closures: %v spends from wallet %d, which is closed, so the ledger may never show it", t.ID(), oldest)
	}
}

// closeBelow takes a range that closes wallets. Their former holders then spend what lies there, bit by bit.
func (c *chain) closeBelow(wallet int) {
	c.open = wallet
	for range 4 {
		c.w.after(c.w.upTo(pick(c.w, time.Millisecond, time.Second, 10*time.Second)), c.spendClosed)
	}
}

// spendClosed takes up to half of the closed wallets' deposits that are unspent, and may pay some of that to the present wallet.
// On Bitcoin, each signer's own node shows that in its mempool until the signer has applied the closure.
func (c *chain) spendClosed() {
	w, sum := c.w, bitcoin.Amount(0)
	for _, d := range c.fedDeposits() {
		if amount, unspent := c.unspent[d.Outpoint]; unspent && d.at.Wallet() < c.open && w.oneIn(2) {
			delete(c.unspent, d.Outpoint)
			w.closures.taken, sum = append(w.closures.taken, takenCoin{d.at, amount}), sum+amount
		}
	}
	if sum == 0 {
		return
	}
	w.count("closures: leavers spend")
	coins := w.mint(1, 1000, 2000)
	if w.oneIn(2) {
		c.depositAt(bitcoin.Place{}.In(c.wallets), coins)
	}
	w.closures.spends = append(w.closures.spends, coins[0].TxID)
	for _, s := range c.streams {
		if shown := c.leaversSpends(s.process); shown != nil {
			c.update(s, ledger.Update{Mempool: shown, Current: true})
		}
	}
}

// leaversSpends returns those that a signer's ledger takes for the group's.
func (c *chain) leaversSpends(p *process) []bitcoin.TxID {
	if !c.onBitcoin() || len(c.w.closures.spends) == 0 || p.replica == nil {
		return nil
	}
	if plan := p.replica.Treasury(); plan == nil || plan.Overview().Closed.Open >= c.open {
		return nil
	}
	c.w.count("closures: spend shown to a signer that lags")
	return slices.Clone(c.w.closures.spends[len(c.w.closures.spends)-1:])
}

// mayBeGivenUp reports whether the group may have no part in a coin at an address.
func (w *world) mayBeGivenUp(at bitcoin.Place) bool {
	return at.Wallet() < w.group.Committee.Open() || at.Wallet() < w.closures.highest && w.closures.writtenOff[at.Treasury] > 0
}

// givenUp returns by how much a treasury's figures fall short of what the ledger would hold without the leavers.
func (w *world) givenUp(number uint32) bitcoin.Amount {
	sum := w.closures.writtenOff[number]
	for _, d := range w.uncredited() {
		if d.at.Treasury == number {
			sum += d.Amount
		}
	}
	return sum
}

// closedShortfall is [world.givenUp] for what the ledger does hold.
func (w *world) closedShortfall(number uint32) bitcoin.Amount {
	sum := w.givenUp(number)
	for _, taken := range w.closures.taken {
		if taken.at.Treasury == number {
			sum -= taken.amount
		}
	}
	return sum
}

// auditClosed takes what the ledger holds in each wallet, and returns what the signer must count there. A wallet that is still
// open may have lost coins to a vote that was repealed, or is waiting.
func (w *world) auditClosed(p *process, held []treasury.Holding) []treasury.Holding {
	o := p.replica.Treasury().Overview()
	if len(w.closures.allowed) == 0 || len(o.Wallets) != len(held) {
		return held
	}
	var late, missing treasury.Holding
	for _, d := range w.uncredited() {
		late.Coins, late.Amount = late.Coins+1, late.Amount+d.Amount
	}
	for _, taken := range w.closures.taken {
		missing.Coins, missing.Amount = missing.Coins+1, missing.Amount+taken.amount
	}
	for n := range held[:len(held)-1] {
		counted := o.Wallets[n]
		if n < w.group.Committee.Open() || counted.Coins > held[n].Coins {
			counted = treasury.Holding{}
		}
		missing.Coins, missing.Amount = missing.Coins+held[n].Coins-counted.Coins, missing.Amount+held[n].Amount-counted.Amount
		held[n] = counted
	}
	gone := treasury.Holding{Coins: missing.Coins - late.Coins, Amount: missing.Amount - late.Amount}
	if o.Closed.Uncredited != late || o.Closed.WrittenOff != gone || o.Totals.WrittenOff != gone.Amount {
		w.fail("closures: %v counts %+v, and the ledger shows %v written off and %v uncredited", p.node, o.Closed, gone, late)
	}
	return held
}
