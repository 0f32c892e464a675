package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// An amendment can close the oldest wallets. While that era is closing:
//
//  1. A survey bars their addresses, and waits until the group itself sends nothing more there: see survey.go.
//  2. Each signer asks its own node what is on its way there. It says [Payload.Ready] only if the vote's sum covers that too.
//  3. A quorum's word is the *closing point*. Until then deposits are credited. Later ones are set aside: see uncredited.go.
//  4. The plan writes off what payments leave in the wallets: see write_off.go.
//  5. The era ends once they hold nothing, and no template spends from them.
//
// Before [oneClosingPoint] there were only the last two steps, and deposits were credited until the era's last epoch.
//
// Invariants:
//
//  1. No pool, frozen deposit or template in flight has a coin of a closed wallet. So the ledger can ignore their spends.
//  2. What the wallets hold doesn't grow after the closing point, so no payer can put the closing off.

// closed is zero, and has no page, until a group has voted to close a wallet.
type closed struct {
	everClosing bool
	open        int                        // the wallets below this one are closed
	from        [bitcoin.MaxWallets]uint64 // for each of those, the first template that was planned afterwards
	writtenOff  Holding
	uncredited  Holding // deposits to closed wallets, and those that are set aside
}

// Closed is what a group has given up with its closed wallets, and with any that it is closing.
type Closed struct {
	Open       int // the wallets below this one are closed
	WrittenOff Holding
	Uncredited Holding // deposits that came afterwards
	// Awaits is what the wallets that are closing wait for, if that is more than signers.
	Awaits ClosureWait
	// Spare is how much may be on its way to those wallets, beside what they hold. It means nothing until Surveyed.
	Spare    bitcoin.Amount
	Surveyed bool
}

// ClosureWait is a reason why voted wallets are still open.
type ClosureWait string

// The reasons.
const (
	AwaitsSum       ClosureWait = "over_sum"  // they hold more than the vote may still write off
	AwaitsScreening ClosureWait = "frozen"    // a deposit in them is frozen
	AwaitsWriteOff  ClosureWait = "write_off" // coins are yet to be found, or confirmed, or waiting requests need them
	AwaitsLedger    ClosureWait = "in_flight" // a template that spends from them is not confirmed
	AwaitsSurvey    ClosureWait = "survey"    // their addresses are being listed, or the treasuries looked at
	AwaitsSweep     ClosureWait = "sweep"     // a retired treasury sweeps to one of their addresses
	AwaitsPayment   ClosureWait = "payment"   // a template that pays one of those is not confirmed
	AwaitsIncoming  ClosureWait = "incoming"  // too few signers have found that the sum covers what is on its way there
)

func (g *group) describeClosed() Closed {
	w := &g.wallets
	c := Closed{Open: w.open, WrittenOff: w.writtenOff, Uncredited: w.uncredited, Awaits: g.closureAwaits()}
	if below := g.closing.closingBelow(); below > 0 {
		left, _ := w.heldBelow(below)
		c.Spare, c.Surveyed = g.writeOff.allowed-left.Amount, g.takesReady(g.closing)
	}
	return c
}

// openFor returns the oldest wallet that was open when a template was planned.
func (c *closed) openFor(template uint64) int {
	n := c.open
	for n > 0 && template < c.from[n-1] {
		n--
	}
	return n
}

// refusalOf returns why a withdrawal is never allowed, or "".
func (a *account) refusalOf(requester int, w *request.Withdrawal) request.Code {
	if a.bars(w.Script) {
		return request.CodeAddressDenied
	}
	return a.rules.Forbids(requester, w)
}

// closingBelow returns the oldest wallet that an amendment under way leaves open, or 0 if that closes none.
func (c Closing) closingBelow() int {
	if c.Replaces == nil {
		return 0
	}
	return c.Replaces.Closes.Below
}

// heldBelow sums up the wallets below a number.
func (w *wallets) heldBelow(wallet int) (all Holding, frozen uint64) {
	for n := range wallet {
		all, frozen = Holding{all.Coins + w.holdings[n].Coins, all.Amount + w.holdings[n].Amount}, frozen+w.frozen[n]
	}
	return all, frozen
}

// objectionToClose is for a replacement that its committee has checked.
func (t *Treasury) objectionToClose(p *charter.Replacement) *request.Error {
	g := t.group()
	no := func(format string, args ...any) *request.Error {
		return request.Errorf(request.CodeInvalidApproval, "change", format, args...)
	}
	switch left, frozen := g.wallets.heldBelow(p.Closes.Below); {
	case p.Closes.Below == 0:
	case !g.has(walletsClose):
		return no("the group closes wallets only from plan %d on; upgrade its signers", walletsClose)
	case g.owesSetAside():
		return no("the group is still taking in what was paid during the last closing; vote again shortly")
	case g.wallets.uncounted > 0:
		return no("the group is still counting what its wallets hold; vote again shortly")
	case t.charter.IsSuccessor() && !t.first().wasResumed():
		return no("the predecessor's funds go to wallet 0, so that stays open until this group has been resumed with them")
	case frozen > 0 && !g.has(closingsAwaitFrozen):
		return no("%d deposits are frozen in the wallets that would close, and none may be written off; release them or send them back first", frozen)
	case frozen > 0 && left.Amount > p.WriteOff:
		return no("%d satoshis in %d coins are left in the wallets that would close, and the vote writes off at most %d; %d deposits are frozen there, "+
			"so release those or send them back, and move the rest first, or name a larger sum with --write-off", left.Amount, left.Coins, p.WriteOff, frozen)
	case left.Amount > p.WriteOff:
		return no("%d satoshis in %d coins are left in the wallets that would close, and the vote writes off at most %d; "+
			"move them first, or name a larger sum with --write-off", left.Amount, left.Coins, p.WriteOff)
	}
	return nil
}

// closureAwaits returns "" unless the era's end would close wallets that are still in use.
func (g *group) closureAwaits() ClosureWait {
	below := g.closing.closingBelow()
	switch left, frozen := g.wallets.heldBelow(below); {
	case below == 0:
	case frozen > 0:
		return AwaitsScreening
	case left.Amount > g.writeOff.allowed:
		return AwaitsSum
	case g.has(oneClosingPoint) && !g.pastClosingPoint():
		return g.wallets.survey.awaits()
	case left.Coins > 0:
		return AwaitsWriteOff
	case g.spendsBelow(below):
		return AwaitsLedger
	}
	return ""
}

// takesReady reports whether a member's [Payload.Ready] counts yet.
func (g *group) takesReady(c Closing) bool {
	return c.closingBelow() == 0 || !g.has(oneClosingPoint) || g.surveyed(c)
}

// reachesClosingPoint reports whether a closing needs nothing more to pass that.
func (g *group) reachesClosingPoint(c Closing) bool {
	if c.closingBelow() == 0 || !g.surveyed(c) || g.wallets.survey.passed {
		return false
	}
	left, _ := g.wallets.heldBelow(c.closingBelow())
	return c.hasQuorum(g.charter) && left.Amount <= g.writeOff.allowed
}

// pastClosingPoint reports whether wallets are closing, and have passed that.
func (g *group) pastClosingPoint() bool {
	return g.wallets.survey.passed && g.closing.closingBelow() > 0 && g.surveyed(g.closing)
}

// closuresBusy is their part of [group.busy].
func (g *group) closuresBusy() bool {
	return g.wallets.survey.busy() || g.reachesClosingPoint(g.closing) || g.writesOff() || g.owesSetAside()
}

// spendsBelow reports whether some template in flight has an input in the wallets below a number.
func (g *group) spendsBelow(wallet int) bool {
	for n := range (&Flights{flights: &g.flights}).InFlight() {
		if slices.ContainsFunc(g.flights.get(n).Inputs, func(c bitcoin.Coin) bool { return c.Wallet() < wallet }) {
			return true
		}
	}
	return false
}

// closeWallets comes first in an era's last epoch. It returns the replacement with the point from which the ledger follows it.
func (t *Treasury) closeWallets(p charter.Replacement) *charter.Replacement {
	g := t.group()
	for w := &g.wallets; w.open < p.Closes.Below; w.open++ {
		w.from[w.open] = g.flights.next
	}
	g.roster.ranges.Push(ledger.Range{Closes: p.Closes.Below, From: t.Horizon()})
	p.Closes.From = g.feed.position + 1
	if t.charter.OnBitcoin() {
		p.Closes.From = t.Horizon()
	}
	return &p
}

var closedKey = paged.Key{Space: spaceRoster, Part: partClosed}

// saveClosures writes the page that a group has from its first vote to close a wallet.
func (g *group) saveClosures() {
	g.wallets.survey.save(g.records.store)
	g.wallets.late.save(g.records.store)
	c, o := &g.wallets.closed, &g.writeOff
	if !c.everClosing {
		return
	}
	page := appendNumbers(nil, uint64(o.allowed), uint64(o.unvisited), o.seen, o.count)
	page = appendNumbers(page, c.writtenOff.Coins, uint64(c.writtenOff.Amount), c.uncredited.Coins, uint64(c.uncredited.Amount), uint64(c.open))
	g.records.store.Set(closedKey, appendNumbers(page, c.from[:c.open]...))
}

func (g *group) loadClosures() {
	g.wallets.survey.load(g.records.store)
	g.wallets.late.load(g.records.store)
	g.records.store.ReadIfAny(closedKey, func(r *codec.Reader) {
		g.writeOff = writeOff{bitcoin.ReadSum(r), uint32(r.Int(charter.MaxTreasuries)), r.Uvarint(), r.Uvarint()}
		c := closed{everClosing: true, writtenOff: Holding{r.Uvarint(), bitcoin.Amount(r.Uvarint())}, uncredited: Holding{r.Uvarint(), bitcoin.Amount(r.Uvarint())}}
		c.open = r.Int(bitcoin.MaxWallets - 1)
		for n := range c.open {
			c.from[n] = r.Uvarint()
		}
		g.wallets.closed = c
		g.roster.sums.totals.WrittenOff, g.roster.sums.totals.Uncredited = c.writtenOff.Amount, c.uncredited.Amount
	})
}
