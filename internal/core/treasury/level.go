package treasury

import (
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// Deposits outnumber payments, so coins pile up. Above its policy's count, a treasury merges its smallest while fees
// are low. That takes only what no payment needs: of the funds, the volume limit, the coins and the signers' time.

// Of a group's merges, so many may be unconfirmed, which would fill most of a block. So many may be unsubmitted,
// which puts about 5 ms of signing ahead of a payment.
const maxMerges, maxUnsubmittedMerges = 64, 4

// surplus returns how many coins a merge should take at a rate, or 0, and their least value. Smaller ones would
// not pay for their own merge, and don't count. It leaves those that fan-outs make for the payments in flight.
func (a *account) surplus(rate bitcoin.Amount) (n uint64, least bitcoin.Amount) {
	level := uint64(a.rules.Policy().MaxCoins)
	if all, _ := a.pool.Total(pool.Planned); level == 0 || all <= level || a.rules.Closed() {
		return 0, 0
	}
	level = max(level, 8*min(a.flying.requests, maxStock))
	taken := func(coins uint64) uint64 { return min(coins-level/2, wallet.MergeInputs) } // or each deposit would need a merge
	spendable := a.wallet.Price(rate).MinCoin()
	least = spendable + (rate*(a.wallet.Frame+a.wallet.Own)+spendable)/bitcoin.Amount(taken(level+1)) + 1
	if coins := a.pool.Count(least, pool.Planned, math.MaxUint64); coins > level {
		return taken(coins), least
	}
	return 0, 0
}

// mayLevelLater reports whether the treasury has coins to merge once fees are low and its turn has come.
func (a *account) mayLevelLater() bool {
	n, _ := a.surplus(a.rules.Policy().MinFeeRate)
	return n > 0
}

// level plans one merge, if one is due and nothing else has a claim to what it takes.
func (a *account) level() {
	n, least := a.surplus(a.rate)
	if n == 0 || a.vets() || !a.upkeepIsWelcome(a.rules.Policy().MergeFeeRate) {
		return
	}
	price, overhead := a.wallet.Price(a.rate), a.rate*(a.wallet.Frame+a.wallet.Own)
	switch fee := overhead + bitcoin.Amount(n)*price.Fee; {
	case a.pool.Count(least, pool.Confirmed, n) < n, a.upkeepBudget() < overhead+price.Cost:
	case fee > a.spareVolume():
	case a.roster.admitMerge(a.flights):
		inputs := a.pool.TakeSmallest(int(n), least)
		a.addTemplate(kindMerge, a.rate, nil, inputs, []bitcoin.Amount{netValue(inputs, price) - overhead})
	}
}

// upkeepIsWelcome reports whether no request waits for a template, and the treasury pays the market's rate, which is at most so high.
func (a *account) upkeepIsWelcome(most bitcoin.Amount) bool {
	advice := a.agreed.market.advice()
	return a.backlog.waiting == 0 && advice != 0 && advice <= a.rate && a.rate <= most
}

// spareVolume returns how much of the volume limit the fee of a merge or a move may take.
func (a *account) spareVolume() bitcoin.Amount {
	switch {
	case !a.limited():
		return bitcoin.MaxAmount
	case a.agreed.since(6) && a.backlog.line(forVolume).Len()+a.backlog.line(forRoom).Len() > 0: // they could keep the volume from those for ever
		return 0
	}
	return a.room() - a.rules.Policy().VolumeLimit/2
}

// admitMerge reports whether the group's next template may be a merge, and then counts it.
func (r *roster) admitMerge(fs *flights) bool {
	open := slices.DeleteFunc(slices.Clone(r.merges), func(n uint64) bool { return fs.get(n) == nil })
	if len(open) == maxMerges || fs.unsubmitted(open) == maxUnsubmittedMerges {
		return false
	}
	r.merges = append(open, fs.next)
	return true
}

// unsubmitted counts those of some templates that have yet to reach the ledger.
func (fs *flights) unsubmitted(templates []uint64) (count int) {
	for _, n := range templates {
		if fs.get(n) != nil && !fs.isSubmitted(n) {
			count++
		}
	}
	return count
}
