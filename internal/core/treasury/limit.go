package treasury

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// The volume limit bounds all that leaves the treasury: amounts, unless they go to an exempt address, and the fees of
// every template.
//
// A template counts as it is planned. But an admitted request must be paid, so while it waits, the
// most that paying it can come to is set aside. The plan spends beyond that, on a higher rate, on
// more inputs, on a fan-out or on a requester's bump, only if the headroom covers it.
//
// Only the group's own children may pass the limit, at no more than the market's rate and by at most one budget of theirs in any window.
// A stuck payment counts until it is confirmed, so no wait would make room for its child. No requester decides on such a child.

// load is work that is not in the backlog yet.
type load struct {
	amount     bitcoin.Amount // taken from the pool's worth
	exempt     bitcoin.Amount // the part of that which uses no volume
	requests   int
	lastExempt bool // the newest of those goes to an exempt address
	coins      int  // that it adds to those which the backlog may have to spend
}

// one returns the load of a request.
func one(amount bitcoin.Amount, exempt bool) load {
	if exempt {
		return load{amount: amount, exempt: amount, requests: 1, lastExempt: true}
	}
	return load{amount: amount, requests: 1}
}

// exposure returns the most that can leave the treasury to pay the backlog and more, at a fee rate.
// The funds must suffice.
//
// The claim covers all but the inputs. Payments take the largest coins, so together they need those
// that raise the claim, and each after the first may need another's change.
func (a *account) exposure(more load, rate bitcoin.Amount) bitcoin.Amount {
	requests := int(a.backlog.waiting) + more.requests
	if requests == 0 {
		return 0
	}
	price, reserve := a.wallet.Price(rate), a.wallet.Margin(rate)
	claim := a.backlog.claim(reserve) + more.amount + bitcoin.Amount(more.requests)*reserve
	coins := a.pool.CoinsWorth(claim, price)
	if coins == pool.Unpayable { // a fan-out spends part of the reserves; see [account.slack]
		coins = a.pool.CoinsWorth(a.pool.WorthAt(price), price)
	}
	coins += more.coins
	if coins > wallet.MaxInputs {
		coins += coins * wallet.MergeInputs / wallet.MaxInputs // a payment's last consolidation may take coins that it doesn't need
	}
	return claim + bitcoin.Amount(coins+requests-1)*price.Cost - a.backlog.exempt - more.exempt
}

// addedExposure returns by how much one more request raises the exposure. The funds must suffice.
func (a *account) addedExposure(amount bitcoin.Amount) bitcoin.Amount {
	return a.exposure(one(amount, false), a.rate) - a.exposure(load{}, a.rate)
}

// spendVolume counts a new template, until a window after the ledger confirms it. A mempool can be lost, and its
// payments then leave later.
func (a *account) spendVolume(n uint64, fee bitcoin.Amount, requests []record) {
	leaves := fee
	for i := range requests {
		if !requests[i].marked(markExempt) {
			leaves += requests[i].amount
		}
	}
	if a.agreed.has(volumeByTemplate) {
		a.flights.setVolume(n, leaves)
		a.rules.Depart(leaves)
	} else {
		a.rules.Spend(leaves, a.agreed.epoch)
	}
	a.chargePassers(fee, requests)
}

// confirmVolume comes before a confirmed template leaves the flights.
func (a *account) confirmVolume(n uint64) {
	a.rules.CountInFlight(n, -1)
	if amount := a.flights.volume(n); amount > 0 && a.rules.Arrive(amount, a.agreed.epoch) {
		a.agreed.note(noteOutflow)
	}
}

// followOutflow ends an epoch's planning, for the templates from before [volumeByTemplate].
func (a *account) followOutflow() {
	if !a.agreed.has(volumeByTemplate) {
		a.rules.AwaitLedger(a.agreed.epoch, a.flights.next, a.flying.templates)
	}
	if a.rules.InLedger(a.agreed.epoch) {
		a.agreed.note(noteOutflow)
	}
}

// watchingLimit makes a change of the rules, and notes if it leaves less room. Negative headroom alone would not
// show that, since the exposure is a bound, which can rise by itself.
func (a *account) watchingLimit(change func()) {
	before := bitcoin.Amount(math.MaxInt64)
	if a.limited() {
		before = a.room()
	}
	if change(); a.limited() && a.room() < before {
		a.backlog.outlimited = true
		a.checkOutlimited()
	}
}

// checkOutlimited comes before anything joins the backlog.
func (a *account) checkOutlimited() {
	a.backlog.outlimited = a.backlog.outlimited && a.limited() && a.headroom(load{}, a.rate) < 0
}

// outlimited reports whether the backlog was admitted before the limit was lowered, and so is paid beyond it. From
// [childrenPassLimit] on, a lack of room doesn't show that.
func (a *account) outlimited() bool {
	counted := a.backlog.owed
	if a.agreed.since(6) {
		counted -= a.backlog.exempt
	}
	return a.backlog.outlimited || counted > a.room() && !a.agreed.has(childrenPassLimit)
}

// overLimitForChildren returns by how much the volume may be past the limit after one of the group's own children. That is their
// budget, on top of what a lowered limit lacks for the work that no wait takes out of it: the backlog and the unmined templates
// other than children. Either way the children of one window pass the limit by no more than the budget.
func (a *account) overLimitForChildren(m *mempool) bitcoin.Amount {
	if !a.limited() || !a.agreed.has(childrenPassLimit) {
		return 0
	}
	policy, lasting := a.rules.Policy(), a.exposure(load{}, a.rate)
	for _, l := range m.links {
		if l.kind != kindChild {
			lasting += a.flights.volume(l.number)
		}
	}
	return policy.ChildBudget() + max(lasting-policy.VolumeLimit, 0)
}

// limited reports whether the policy has a volume limit.
func (a *account) limited() bool { return a.rules.Policy().VolumeLimit > 0 }

// room returns what the volume limit leaves. There must be one.
func (a *account) room() bitcoin.Amount {
	return a.rules.RoomLeft()
}

// mostRoom returns what it could leave as of the commit point, if liars are holding the window back.
func (a *account) mostRoom() bitcoin.Amount {
	return a.rules.MostRoom(a.agreed.clocksOf(a.agreed.voted))
}

// headroom returns what the volume limit leaves after the backlog and more. It can be negative.
func (a *account) headroom(more load, rate bitcoin.Amount) bitcoin.Amount {
	return a.room() - a.exposure(more, rate)
}

// volume returns what counts towards the limit, with what is set aside for the backlog.
func (a *account) volume() bitcoin.Amount {
	if !a.limited() {
		return 0
	}
	return a.rules.Policy().VolumeLimit - a.headroom(load{}, a.rate)
}

// lacks returns which of volume and funds is too small for one more request, or "", if there are such funds and room under the limit.
func (a *account) lacks(more load, funds, room bitcoin.Amount) request.Code {
	switch rate := a.wantedRate(); {
	case a.limited() && more.amount-more.exempt > room:
		return request.CodeVolumeLimit
	case a.limited() && rate != a.rate && a.affords(rate):
		return request.CodeVolumeLimit // it is what holds the rate down
	case more.amount > funds:
		return request.CodeInsufficientFunds
	case a.limited() && a.exposure(more, rate) > room:
		return request.CodeVolumeLimit
	}
	return ""
}
