package treasury

import (
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// A template that blocks have passed over, and that pays less than the market, gets a child. That spends its
// change and pays for both, so no txid changes. A child is never replaced, since two templates would then share
// a coin. The next one spends its output.

// raiseFees plans the children that are due, for the oldest templates first.
func (a *account) raiseFees(p *pass) {
	if !a.flights.onBitcoin() || !a.hasStuckCoins(p) || !a.nodesTake(a.wantedRate()) {
		return
	}
	m, rate, undone := a.mempool(p), a.wantedRate(), a.undone()
	p.overLimit = a.overLimitForChildren(m)
	for _, l := range m.links {
		lifts := l.kind == kindChild && len(l.parents) > 0 && l.parents[0].child == l
		if lifts || !a.awaits(l) || !a.flights.nodes.overdue(l.number, a.charter.WeakQuorum()) {
			continue
		}
		if slices.ContainsFunc(l.Inputs, func(c bitcoin.Coin) bool { return undone[c.TxID] }) {
			continue
		}
		own, last := l.withChildren()
		if a.lineIsEvicted(l, last) {
			own, last = l.cost, l
		}
		if above, ready := a.burdenOf(l, rate, map[*link]bool{}); ready && a.underpays(l, own.plus(above), rate) {
			a.addChild(l, last, own.plus(above), rate, p)
		}
	}
}

// undone returns the treasury's templates that still count as mined, by older reports, though enough nodes at the tip lack them.
// The mempool then shows their descendants in separate clusters, which nodes have joined. Their children wait for more reports.
func (a *account) undone() (txids map[bitcoin.TxID]bool) {
	if !a.agreed.has(childrenAwaitReorgs) {
		return nil
	}
	fs, txids := a.flights, map[bitcoin.TxID]bool{}
	for _, mined := range fs.mined {
		for n, f := range fs.unconfirmed(mined) {
			if f.Treasury == a.number && fs.nodes.overdue(n, a.charter.WeakQuorum()) {
				txids[f.txid] = true
			}
		}
	}
	return txids
}

// lineIsEvicted reports whether a template should begin a new line of children, on another output. Nodes take a
// package of only two generations, so a grandchild that none has taken can't bring back its parents.
func (a *account) lineIsEvicted(l, last *link) bool {
	if !a.agreed.since(6) || last == l || last == l.child || a.flights.isSubmitted(last.number) {
		return false
	}
	_, _, outputs := a.largestOutput(l, kindChild)
	return outputs > 0 && a.flights.nodes.overdue(last.number, a.charter.WeakQuorum())
}

// awaits reports whether a request or a sweep may be waiting for a template.
func (a *account) awaits(l *link) bool {
	if _, successor := a.rules.Successor(); l.needed || successor != nil {
		return true
	}
	if l.kind != kindMerge && l.kind != kindMove {
		return a.backlog.waiting > a.backlog.line(forTurn).Len()
	}
	// A merge or a move is large and pays little, so its child could use up the budget. Other coins get their time to come back first.
	now, allowed := a.clock()
	return slices.ContainsFunc(served[:], func(why reason) bool {
		since := a.backlog.line(why).stuck
		return since != 0 && now-since >= overdueBlocks+allowed
	})
}

// underpays reports whether what is paid for a template is so far below a rate that it is worth a child.
func (a *account) underpays(l *link, paid cost, rate bitcoin.Amount) bool {
	if l.number < a.flights.nodes.begun[hopefulBlocks-1] {
		return paid.fee < rate*paid.size
	}
	return paid.farBelow(rate)
}

// burdenOf returns the ancestors that a child of l must lift too: those that pay too little, and have no output left
// for a child of their own, as after a reorganisation. It reports false if another ancestor needs its child first.
func (a *account) burdenOf(l *link, rate bitcoin.Amount, met map[*link]bool) (all cost, ready bool) {
	for _, parent := range l.parents {
		if met[parent] {
			continue
		}
		met[parent] = true
		own, last := parent.withChildren()
		above, ready := a.burdenOf(parent, rate, met)
		if ready && !a.underpays(parent, own.plus(above), rate) {
			continue
		}
		if _, _, outputs := a.largestOutput(last, kindChild); !ready || outputs > 0 {
			return all, false
		}
		all = all.plus(parent.cost).plus(above)
	}
	return all, true
}

// childRates returns the rates that a child may lift a template to, best first. None is below the market's. A child that
// falls below the nodes' floor together with its parent can't be helped by another, so a cheap one is worse than none.
//
// If fees outrun the child that fills a cluster, all of that waits until they fall. So it bids more: see [account.lastBid].
func (a *account) childRates(l *link, paid cost, market bitcoin.Amount) []bitcoin.Amount {
	most := a.rules.Policy().MaxFeeRate
	rates := []bitcoin.Amount{min(market+market/2, most), market}
	if len(l.parents) > 0 || a.fitsChildren(l, 2, 2*a.childSize(1+fewInputs)) {
		return rates
	}
	return slices.Insert(rates, 0, max(min(a.lastBid(l, paid, market), most), rates[0]))
}

// lastBid is the market's rate, once for each payment or other template that waits in the cluster. It pays that for no
// more bytes than the template and the group's own children have, however many a requester's bumps have added.
func (a *account) lastBid(l *link, paid cost, market bitcoin.Amount) bitcoin.Amount {
	c := l.cluster()
	if !a.agreed.has(bumpsRaiseNoBid) {
		return market * bitcoin.Amount(c.count)
	}
	all := paid.size + a.childSize(1)
	own := min(all, l.size+spareChildren*a.childSize(1+fewInputs))
	return market * bitcoin.Amount(c.count-c.children) * own / all
}

// addChild lifts a package to the best rate that the treasury can pay for.
func (a *account) addChild(l, last *link, paid cost, market bitcoin.Amount, p *pass) {
	for _, rate := range a.childRates(l, paid, market) {
		if why := a.childAt(l, last, paid, rate, ownChild, p); why == nil || why == errNoOutput || why == errChildCoins {
			return
		}
	}
}

// Only a bump tells anybody why there is no child.
var (
	errNoOutput    = notBumped("the payment has no change that can be spent now")
	errChildCoins  = notBumped("the coins that would pay for it can't be spent now")
	errClusterFull = notBumped("nodes would take no more unmined transactions beside the payment")
	errTooFewCoins = notBumped("the payment's change and the treasury's mined coins don't cover its fee")
	errPastBound   = notBumped("it would cost more than the request's bound on fees")
	errChildBudget = notBumped("it would cost more than is left of the policy's child_fee_budget")
	errChildFunds  = notBumped("its fee would take funds or volume that the treasury can't spare")
)

// ownChild is the most that a child may cost if no requester has asked for it.
const ownChild bitcoin.Amount = math.MaxInt64

// childAt lifts a package to a rate, with an output of its last template and for a fee of at most so much.
func (a *account) childAt(l, last *link, paid cost, rate, most bitcoin.Amount, p *pass) *request.Error {
	ref, change, outputs := a.largestOutput(last, kindChild)
	if outputs == 0 || a.full() || !a.mayBuildOn(last) {
		return errNoOutput
	}
	fee := func(inputs int) bitcoin.Amount { return rate*(paid.size+a.childSize(inputs)) - paid.fee }
	lacking, more := fee(1)+a.wallet.Dust-change, 0
	if lacking > 0 {
		a.pickingAt(rate, func() { more = a.pool.Inputs(lacking, pool.Submitted) })
	}
	kept := min(len(l.parents), 1) // a cluster's last place is for its root, whose mining makes room for the rest
	lacksCoins := more > a.mostForChild()
	if lacksCoins {
		more = 0
	}
	var overLimit bitcoin.Amount // see limit.go
	if most == ownChild && rate == a.wantedRate() {
		overLimit = p.overLimit
	}
	switch {
	case fee(1+more) > most:
		return errPastBound
	case fee(1+more) > a.childBudgetLeft():
		return errChildBudget
	case lacksCoins:
		return errTooFewCoins
	case !a.fitsChildren(l, uint32(1+kept), a.childSize(1+more)+bitcoin.Amount(kept)*a.childSize(1+fewInputs)):
		return errClusterFull
	case !a.sparesFunds(fee(1 + more)), !a.sparesVolume(fee(1+more), 0, overLimit):
		return errChildFunds
	}
	var added []bitcoin.Coin
	a.pickingAt(rate, func() {
		added = a.vetted(func() []bitcoin.Coin { return a.pool.Take(nil, lacking, pool.Submitted, pool.NoCeiling) })
	})
	if lacking > 0 && added == nil {
		return errChildCoins
	}
	inputs := append([]bitcoin.Coin{a.pool.TakePlanned(ref)}, added...)
	a.addTemplate(kindChild, rate, nil, inputs, []bitcoin.Amount{netValue(inputs, pool.Price{}) - fee(len(inputs))})
	a.childFees = a.childFees.with(a.flights.nodes.tip, fee(len(inputs)))
	a.noteLifted(l)
	a.linkNewest(p.mempool)
	p.budget -= len(inputs)
	return nil
}

// mostForChild returns how many coins a child may add to its parent's change. Its budget bounds what they cost.
func (a *account) mostForChild() int {
	if a.agreed.since(6) {
		return wallet.MaxInputs - 1
	}
	return fewInputs
}

func (a *account) childBudgetLeft() bitcoin.Amount {
	left := a.rules.Policy().ChildBudget()
	for _, spent := range a.childFees.within(a.flights.nodes.tip) {
		left -= spent.fees
	}
	return max(left, 0)
}

// childFees is what a treasury's latest children cost, by rising height. It is only ever replaced.
type childFees []feesAt

type feesAt struct {
	height uint64
	fees   bitcoin.Amount
}

// within returns those that count towards the budget at a height.
func (c childFees) within(tip uint64) childFees {
	for len(c) > 0 && c[0].height+charter.ChildWindow <= tip {
		c = c[1:]
	}
	return c
}

func (c childFees) with(tip uint64, fee bitcoin.Amount) childFees {
	if c = slices.Clone(c.within(tip)); len(c) == 0 || c[len(c)-1].height != tip {
		c = append(c, feesAt{height: tip})
	}
	c[len(c)-1].fees += fee
	return c
}

func (c childFees) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(c))
	for _, spent := range c {
		dst = appendNumbers(dst, spent.height, uint64(spent.fees))
	}
	return dst
}

func readChildFees(r *codec.Reader) childFees {
	return readList(r, charter.ChildWindow, 2, func(r *codec.Reader) feesAt { return feesAt{r.Uvarint(), bitcoin.ReadSum(r)} })
}
