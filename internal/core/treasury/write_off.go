package treasury

import (
	"crypto/sha256"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/identity/charter"
)

// After the closing point, a *pass* visits each treasury in turn, and takes their confirmed coins out of its pool. It ends early once
// none is left. If it leaves some, the next pass begins after the group's next event, or once a woken treasury can give up more.
//
// Invariants:
//
//  1. One vote writes off no more than its sum. And it writes off nothing while more is left than it may still take, since the
//     wallets could then not close.
//  2. A coin goes only if the waiting requests can do without it, within their bounds on fees. That includes the held ones
//     which the funds cover, and which need no change of the rules.
//
// A repeal ends the passes, and brings no coin back.

// writeOffTurn is how many treasuries an epoch visits at most.
const writeOffTurn = 256

const writeOffKind = "write_off"

// writeOff is how far the last vote has got.
type writeOff struct {
	allowed   bitcoin.Amount // what is left of the last vote's sum
	unvisited uint32         // the pass has yet to finish the treasuries below this number
	seen      uint64         // one more than the count of events when the pass began
	count     uint64         // of the entries in the books, ever
}

// beginWriteOff follows any amendment's vote.
func (g *group) beginWriteOff(p *charter.Replacement) {
	if p != nil && p.Closes.Below > 0 {
		g.wallets.everClosing, g.writeOff = true, writeOff{allowed: p.WriteOff, count: g.writeOff.count}
	}
}

// writesOff reports whether the next epoch has a step of a pass.
func (g *group) writesOff() bool {
	if g.has(oneClosingPoint) && !g.pastClosingPoint() {
		return false
	}
	o := &g.writeOff
	left, frozen := g.wallets.heldBelow(g.closing.closingBelow())
	return left.Coins > 0 && frozen == 0 && left.Amount <= o.allowed && (o.unvisited > 0 || o.seen <= g.events.count)
}

// passOn takes a pass one step further. It comes before the woken accounts are prepared.
func (t *Treasury) passOn() {
	g := t.group()
	o, work := &g.writeOff, planBudget
	for visits := 0; visits < writeOffTurn && work > 0 && g.writesOff(); visits++ {
		if o.unvisited == 0 {
			o.unvisited, o.seen = g.roster.count, g.events.count+1
		}
		a := t.wake(o.unvisited - 1)
		coins, done := a.takeToWriteOff(g.closing.closingBelow(), &work)
		if len(coins) > 0 {
			g.bookWriteOff(a, coins)
		}
		if done {
			o.unvisited--
		}
	}
}

// takeToWriteOff removes some coins of the wallets below a number, and reports whether no more can go now. It takes off work
// the most coins that it may have read. The pool's search is free, since no move is planned while the era is closing.
func (a *account) takeToWriteOff(below int, work *int) (coins []bitcoin.Coin, done bool) {
	a.pool.Seek(below)
	a.pool.Restore(0, uint64(*work))
	a.stow()
	if a.mayWriteOff() {
		all, _ := a.pool.Total(pool.Confirmed)
		coins = a.pool.TakeOld(pool.Haul{Least: 1, Coins: *work, Value: a.unclaimed(), Work: *work})
		*work -= int(min(all, uint64(*work)))
	}
	return coins, !a.mayWriteOff() && !a.pool.Restoring()
}

// mayWriteOff reports whether the largest of the coins that the pool seeks can go.
func (a *account) mayWriteOff() bool {
	_, largest := a.pool.LargestOld()
	return largest > 0 && min(largest, bitcoin.MaxAmount) <= a.unclaimed()
}

// recallWriteOff asks for one more pass if the epoch has freed a coin that the last one had to leave. A hold does that with no event.
func (t *Treasury) recallWriteOff() {
	g := t.group()
	if !g.has(writeOffHeedsHeld) || !g.pastClosingPoint() {
		return
	}
	for _, a := range t.awake {
		a.pool.Seek(g.closing.closingBelow())
		if a.mayWriteOff() {
			g.writeOff.seen = 0
		}
	}
}

// unclaimed returns how much the pool can lose, and still pay the waiting requests within their bounds on fees.
func (a *account) unclaimed() bitcoin.Amount {
	claim := a.backlog.claim(a.wallet.Reserve(a.rate))
	kept := a.keptForHeld()
	if claim+kept == 0 {
		return bitcoin.MaxAmount
	}
	if claim == 0 {
		return a.slack() - kept
	}
	return min(a.slack(), a.guardedWorth(a.backlog.guard, a.rate)-claim) - kept
}

// keptForHeld returns what a write-off leaves for the held requests that may yet be paid as things are.
func (a *account) keptForHeld() (kept bitcoin.Amount) {
	if !a.agreed.has(writeOffHeedsHeld) || a.backlog.held == 0 {
		return 0
	}
	margin := a.wallet.Margin(a.rate)
	for _, why := range held {
		needsMore := why == forFunds || why == forLimit || why == forPolicy || why == forKey
		if l := a.backlog.line(why); l.Len() > 0 && (!needsMore || l.unseen > 0) {
			kept = min(kept+l.claim(margin)+margin, maxLineAmount)
		}
	}
	return kept
}

// bookWriteOff enters what one step has taken from a treasury.
func (g *group) bookWriteOff(a *account, coins []bitcoin.Coin) {
	var gone Holding
	for _, c := range coins {
		gone.add(c.Amount, +1)
		g.wallets.count(c.Wallet(), c.Amount, -1)
	}
	o, all := &g.writeOff, &g.wallets.writtenOff
	o.allowed -= gone.Amount
	invariant.Assert(o.allowed >= 0, "no more is written off than the vote names")
	all.Coins, all.Amount = all.Coins+gone.Coins, all.Amount+gone.Amount

	a.noteMovement()
	a.totals.WrittenOff += gone.Amount
	a.saveGivenUp()
	g.records.store.Set(writeOffEntryKey(o.count), appendNumbers(nil, uint64(a.number), uint64(gone.Amount), uint64(g.books.now)))
	g.events.add(writingOff, o.count, 1)
	o.count++
	g.note(noteWrittenOff, uint64(a.number), gone.Coins, uint64(gone.Amount))
}

// writtenOff returns an entry of the books. Clients and back ends tell transactions apart by txid, so it has one, though no ledger does.
func (g *group) writtenOff(entry uint64) *Transaction {
	fingerprint := g.charter.Fingerprint()
	t := &Transaction{Kind: writeOffKind, TxID: sha256.Sum256(appendNumbers(append([]byte("quorate write-off 1\n"), fingerprint[:]...), entry))}
	g.records.store.Read(writeOffEntryKey(entry), func(r *codec.Reader) {
		t.Treasury, t.Amount, t.ConfirmedAt = uint32(r.Int(charter.MaxTreasuries)), bitcoin.ReadSum(r), request.Time(r.Uvarint())
	})
	return t
}

// appendWriteOff is [Account.appendDeposit] for such an entry.
func (a Account) appendWriteOff(rows []Row, entry uint64, p Period, cursor uint64) (_ []Row, skipped shift) {
	t := a.group.writtenOff(entry)
	switch {
	case t.Treasury != a.number:
		return rows, shift{}
	case p.beginsAfter(cursor, t.ConfirmedAt):
		return rows, shift{balance: -t.Amount}
	}
	return append(rows, Row{Kind: t.Kind, ConfirmedAt: t.ConfirmedAt, TxID: t.TxID, Amount: t.Amount, Change: -t.Amount}), shift{}
}

func writeOffEntryKey(entry uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partWriteOffs, Page: entry}
}

// givenUpKey is that of a page with the treasury's [Totals.WrittenOff] and [Totals.Uncredited], unless both are zero.
func (a *account) givenUpKey() paged.Key { return ownKey(spaceRoster, partGivenUp, a.number) }

func (a *account) saveGivenUp() {
	a.records.store.Set(a.givenUpKey(), appendNumbers(nil, uint64(a.totals.WrittenOff), uint64(a.totals.Uncredited)))
}

func (a *account) loadGivenUp(s *paged.Store) {
	if a.wallets.everClosing {
		s.ReadIfAny(a.givenUpKey(), func(r *codec.Reader) {
			a.totals.WrittenOff, a.totals.Uncredited = bitcoin.ReadSum(r), bitcoin.Amount(r.Uvarint())
		})
	}
}
