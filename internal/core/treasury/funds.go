package treasury

import (
	"quorate/internal/base/bitcoin"
)

// leastChange returns the smallest change that is kept. Less goes to the fee.
//
// Change that is not worth spending at today's rate can wait for a lower one, and costs no more to
// make than to give up. So it is valued at the lowest rate that the policy allows.
func (a *account) leastChange() bitcoin.Amount {
	return a.wallet.Price(min(a.rate, a.rules.Policy().MinFeeRate)).MinCoin()
}

// wantedRate is the signers' advice within the policy's bounds.
func (a *account) wantedRate() bitcoin.Amount {
	p := a.rules.Policy()
	return min(max(a.agreed.market.advice(), p.MinFeeRate), p.MaxFeeRate)
}

// setRate follows the wanted rate, unless the waiting requests could then no longer all be paid
// within the funds and the volume limit. They keep the old rate in that case, and nothing new is
// admitted. If nodes don't take the old rate, they get the floor once they can bear that.
func (a *account) setRate() {
	wanted, floor := a.wantedRate(), a.agreed.market.floor.rate
	switch {
	case wanted == a.rate:
		return
	case a.bears(wanted):
		a.useRate(wanted)
	case a.rate < floor && floor < wanted && a.bears(floor):
		a.useRate(floor)
	default:
		return
	}
	if a.backlog.held > 0 && a.agreed.since(6) {
		a.reviewAll(forFees)
	}
}

// bears reports whether the funds and the volume limit cover the waiting requests at another rate.
func (a *account) bears(rate bitcoin.Amount) bool {
	return a.affords(rate) && (!a.limited() || rate < a.rate || a.backlog.waiting == 0 || a.headroom(load{}, rate) >= 0)
}

func (a *account) affords(rate bitcoin.Amount) bool {
	reserve := a.wallet.Margin(rate)
	if rate < a.rate { // a fan-out may have spent the rest
		reserve = a.wallet.Reserve(rate)
	}
	return a.pool.WorthAt(a.wallet.Price(rate)) >= a.backlog.claim(reserve)
}

func (a *account) useRate(rate bitcoin.Amount) {
	a.rate = rate
	a.pool.SetPrice(a.wallet.Price(rate))
}

// slack is the pool's worth beyond what the waiting requests can take. It is never negative, which
// is why an admitted request will be paid: a payment takes at most its amount and its reserve,
// a consolidation takes nothing, and all else is done only if the slack covers it. The rest of a request's margin
// is slack from the start, so a backlog that claims all the funds pays for its own fan-out.
func (a *account) slack() bitcoin.Amount {
	if a.backlog.waiting == 0 { // as for most accounts that an epoch wakes, whose wallets then needn't be read
		return a.pool.Worth() - a.backlog.claim(0)
	}
	return a.pool.Worth() - a.backlog.claim(a.wallet.Reserve(a.rate))
}

// spendable is the largest amount that the funds allow a new request now.
func (a *account) spendable() bitcoin.Amount {
	if a.rate != a.wantedRate() {
		return 0
	}
	reserve := a.wallet.Margin(a.rate)
	kept := a.backlog.line(forFloor).claim(reserve) + a.backlog.line(forExcess).claim(reserve)
	return max(a.pool.Worth()-a.backlog.claim(reserve)-kept-reserve, 0)
}

// releasable is that for a held request, whose reserve may have paid for a fan-out already.
func (a *account) releasable() bitcoin.Amount {
	if a.rate != a.wantedRate() {
		return 0
	}
	return a.covered()
}

// covered is what [account.releasable] will be once the wanted rate is in use.
func (a *account) covered() bitcoin.Amount {
	rate := a.wantedRate()
	worth := a.pool.Worth()
	if rate != a.rate {
		worth = a.pool.WorthAt(a.wallet.Price(rate))
	}
	return max(worth-a.backlog.claim(a.wallet.Reserve(rate))-a.wallet.Reserve(rate), 0)
}
