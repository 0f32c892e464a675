package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// A treasury's move takes only what a merge may take, of its funds and its volume. But it takes the largest coins, which payments
// need most. So its moves in flight never hold more than half of its confirmed funds, unless that is a single coin. On Bitcoin
// such a coin is moved to two outputs, so that a payment can build on one before it is mined: see relay.go.

// moveFrame returns the most vbytes of a move, besides its inputs.
func moveFrame(w *wallet.Wallet, fs *flights) bitcoin.Amount {
	if fs.onBitcoin() {
		return w.Frame + 2*w.Own
	}
	return w.Frame + w.Own
}

// leastMoved returns the smallest coin that may move at a rate. Each could bear a whole move alone.
func (a *account) leastMoved(b charter.MoveBudget, rate bitcoin.Amount) bitcoin.Amount {
	price := a.wallet.Price(rate)
	fee := rate*moveFrame(a.wallet, a.flights) + price.Fee
	return max(b.Share.Bearing(fee), fee+price.MinCoin())
}

// mayMoveLater reports whether the treasury may have an old coin that the budget allows, at the lowest rate of its policy.
func (a *account) mayMoveLater() bool {
	largest, _ := a.pool.LargestOld()
	if largest == 0 || a.rules.Paused() || a.rules.Closed() {
		return false
	}
	b, rate := a.moves.Peek().budget, a.rules.Policy().MinFeeRate
	return rate <= b.FeeRate && largest >= a.leastMoved(b, rate)
}

// moveHaul returns the bounds of the next move as far as the treasury sets them, and whether there may be one.
// It is for one that [account.mayMoveLater].
func (a *account) moveHaul() (_ pool.Haul, allowed bool) {
	b := a.moves.Peek().budget
	_, confirmed := a.pool.Total(pool.Confirmed)
	h := pool.Haul{
		Least: a.leastMoved(b, a.rate), Coins: a.movesWithin(a.spareVolume()),
		Value: min((confirmed-a.flying.moved)/2, bitcoin.MaxAmount),
	}
	least, most := a.pool.LargestOld()
	switch {
	case !a.upkeepIsWelcome(b.FeeRate), h.Coins == 0, least < h.Least:
	case a.flying.moved > 0 && most > h.Value:
	case a.backlog.held > 0 && a.upkeepBudget() < a.rate*moveFrame(a.wallet, a.flights)+2*a.wallet.Price(a.rate).Cost:
	default:
		return h, true
	}
	return h, false
}

// movesWithin returns how many coins one move can take for a fee.
func (a *account) movesWithin(fee bitcoin.Amount) int {
	coins := (fee - a.rate*moveFrame(a.wallet, a.flights)) / a.wallet.Price(a.rate).Fee
	return int(min(max(coins, 0), wallet.MergeInputs))
}

// moveAwaitsVolume reports whether the volume limit leaves no room for a move that is wanted.
func (a *account) moveAwaitsVolume() bool {
	return a.mayMoveLater() && a.movesWithin(a.spareVolume()) == 0
}

// enlistMover ends an epoch under a budget. While fees are too high for all, the treasury keeps its place.
func (a *account) enlistMover() {
	a.pool.Seek(a.wallets.latest)
	largest, _ := a.pool.LargestOld()
	rank := pool.RankOf(largest)
	if a.pool.Enlisted(rank) || !a.mayMoveLater() {
		return
	}
	if _, allowed := a.moveHaul(); allowed || a.moves.Peek().awaitsFees(&a.agreed.market) {
		a.pool.Enlist(rank, true)
		a.moves.Get().queues[rank].Push(uint64(a.number))
	}
}

// awaitsMove reports whether the treasury has coins to move, and no place in a queue.
func (a *account) awaitsMove() bool {
	largest, _ := a.pool.LargestOld()
	return a.mayMoveLater() && !a.pool.Enlisted(pool.RankOf(largest))
}

// planMove looks for old coins of at least a value, and moves those that it finds.
func (a *account) planMove(least bitcoin.Amount, work int) {
	if !a.mayMoveLater() {
		return
	}
	m := a.moves.Get()
	h, allowed := a.moveHaul()
	h.Least, h.Coins, h.Work = max(h.Least, least), min(h.Coins, a.movesWithin(m.left())), work
	if !allowed || h.Coins == 0 {
		return
	}
	inputs := a.pool.TakeOld(h)
	if len(inputs) == 0 {
		return
	}
	value := netValue(inputs, pool.Price{})
	own := []bitcoin.Amount{netValue(inputs, a.wallet.Price(a.rate)) - a.rate*(a.wallet.Frame+a.wallet.Own)}
	if a.flights.onBitcoin() && value > h.Value {
		own = a.splitMoved(own[0])
	}
	a.addTemplate(kindMove, a.rate, nil, inputs, own)
	m.countNewest(a.flights, a.agreed.epoch)
}

// splitMoved leaves the last output what a child of the move would need.
func (a *account) splitMoved(amount bitcoin.Amount) []bitcoin.Amount {
	rest := amount - a.rate*a.wallet.Own
	kept := min(a.keptForChild(a.childSize(1)+a.wallet.Own), rest/ampleCoins)
	if kept < a.wallet.Price(a.rate).MinCoin() {
		return []bitcoin.Amount{amount}
	}
	return []bitcoin.Amount{rest - kept, kept}
}

// MovesWait returns what keeps the treasury's old coins from moving, or "" if they are too small or only wait for the group.
// It may name a reason before the treasury has found out that it has no such coin.
func (a Account) MovesWait() MoveWait {
	b := a.moves.Peek().budget
	largest, _ := a.pool.LargestOld()
	switch {
	case b.IsZero() || largest < a.leastMoved(b, min(a.rate, b.FeeRate)):
	case a.rules.Closed():
		return MovesRetired
	case a.rules.Paused():
		return MovesPaused
	case a.rules.Policy().MinFeeRate > b.FeeRate:
		return MovesAwaitPolicy
	case a.rate > b.FeeRate || a.rate < a.agreed.market.advice():
		return MovesAwaitFees
	case a.moveAwaitsVolume():
		return MovesAwaitVolume
	case a.backlog.waiting+a.backlog.held > 0 && a.awaitsMove():
		return MovesAwaitRequests
	}
	return ""
}
