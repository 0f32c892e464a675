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

// An amendment can close the oldest wallets. While that era is closing, they stay open in every way, and the plan writes off
// what payments leave in them: see write_off.go. The era ends once they hold nothing, and no template spends from them.
//
// Invariants:
//
//  1. No pool, frozen deposit or template in flight has a coin of a closed wallet. So the ledger can ignore their spends.
//  2. From the start of the era's last epoch, no deposit to them is credited, and no request to pay the treasury's own home there is
//     admitted. One that was admitted before leaves the treasury.

// closed is zero, and has no page, until a group has voted to close a wallet.
type closed struct {
	everClosing bool
	open        int                        // the wallets below this one are closed
	from        [bitcoin.MaxWallets]uint64 // for each of those, the first template that was planned afterwards
	writtenOff  Holding
	uncredited  Holding // deposits to closed wallets
}

// Closed is what a group has given up with its closed wallets, and with any that it is closing.
type Closed struct {
	Open       int // the wallets below this one are closed
	WrittenOff Holding
	Uncredited Holding // deposits that came afterwards
	// Awaits is what the wallets that are closing wait for, if that is more than signers.
	Awaits ClosureWait
}

// ClosureWait is a reason why voted wallets are still open.
type ClosureWait string

// The reasons.
const (
	AwaitsSum       ClosureWait = "over_sum"  // they hold more than the vote may still write off
	AwaitsScreening ClosureWait = "frozen"    // a deposit in them is frozen
	AwaitsWriteOff  ClosureWait = "write_off" // coins are yet to be found, or confirmed, or waiting requests need them
	AwaitsLedger    ClosureWait = "in_flight" // a template that spends from them is not confirmed
)

// openFor returns the oldest wallet that was open when a template was planned.
func (c *closed) openFor(template uint64) int {
	n := c.open
	for n > 0 && template < c.from[n-1] {
		n--
	}
	return n
}

// isClosedHome reports whether a script is the treasury's home in a closed wallet.
func (a *account) isClosedHome(script []byte) bool {
	return a.wallets.open > 0 && a.wallet.OwnedIn(0, a.wallets.open-1, script)
}

// refusalOf returns why a withdrawal is never allowed, or "".
func (a *account) refusalOf(requester int, w *request.Withdrawal) request.Code {
	if a.isClosedHome(w.Script) {
		return request.CodeAddressDenied
	}
	return a.rules.Forbids(requester, w)
}

// noteUncredited counts a payment to one of the treasury's addresses in a closed wallet.
func (a *account) noteUncredited(amount bitcoin.Amount) {
	a.wallets.uncredited.add(amount, +1)
	a.totals.Uncredited += amount
	a.saveGivenUp()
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
	case g.wallets.uncounted > 0:
		return no("the group is still counting what its wallets hold; vote again shortly")
	case t.charter.IsSuccessor() && !t.first().wasResumed():
		return no("the predecessor's funds go to wallet 0, so that stays open until this group has been resumed with them")
	case frozen > 0:
		return no("%d deposits are frozen in the wallets that would close, and none may be written off; release them or send them back first", frozen)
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
	case left.Coins > 0:
		return AwaitsWriteOff
	case g.spendsBelow(below):
		return AwaitsLedger
	}
	return ""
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
	c, o := &g.wallets.closed, &g.writeOff
	if !c.everClosing {
		return
	}
	page := appendNumbers(nil, uint64(o.allowed), uint64(o.unvisited), o.seen, o.count)
	page = appendNumbers(page, c.writtenOff.Coins, uint64(c.writtenOff.Amount), c.uncredited.Coins, uint64(c.uncredited.Amount), uint64(c.open))
	g.records.store.Set(closedKey, appendNumbers(page, c.from[:c.open]...))
}

func (g *group) loadClosures() {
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
