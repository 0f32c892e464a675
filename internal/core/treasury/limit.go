package treasury

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/pool"
)

// The volume limit bounds all that leaves the treasury: amounts, and the fees of every template.
//
// A template counts as it is planned. But an admitted request must be paid, so while it waits, the
// most that paying it can come to is set aside. The plan spends beyond that, on a higher rate, on
// more inputs or on a fan-out, only if the headroom covers it.

// load is work that is not in the backlog yet.
type load struct {
	amount   bitcoin.Amount // taken from the pool's worth
	requests int
	coins    int // that it adds to those which the backlog may have to spend
}

// exposure returns the most that can leave the treasury to pay the backlog and more, at a fee rate.
// The funds must suffice.
//
// The claim covers all but the inputs. Payments take the largest coins, so together they need those
// that raise the claim, and each after the first may need another's change.
func (t *Treasury) exposure(more load, rate bitcoin.Amount) bitcoin.Amount {
	requests := int(t.backlog.waiting) + more.requests
	if requests == 0 {
		return 0
	}
	price, reserve := t.sizes.price(rate), t.sizes.reserve(rate)
	claim := t.backlog.claim(reserve) + more.amount + bitcoin.Amount(more.requests)*reserve
	coins := t.pool.CoinsWorth(claim, price)
	if coins == pool.Unpayable { // a fan-out spends part of the reserves; see [Treasury.slack]
		coins = t.pool.CoinsWorth(t.pool.WorthAt(price), price)
	}
	coins += more.coins
	if coins > maxInputs {
		coins += coins * mergeInputs / maxInputs // a payment's last consolidation may take coins that it doesn't need
	}
	return claim + bitcoin.Amount(coins+requests-1)*price.Cost
}

// addedExposure returns by how much one more request raises the exposure. The funds must suffice.
func (t *Treasury) addedExposure(amount bitcoin.Amount) bitcoin.Amount {
	return t.exposure(load{amount: amount, requests: 1}, t.market.rate) - t.exposure(load{}, t.market.rate)
}

// followOutflow ends an epoch's planning. What it spent counts for a window from when the ledger confirms it. A mempool
// can be lost, and its payments then leave later.
func (t *Treasury) followOutflow() {
	t.rules.AwaitLedger(t.epoch, t.flights.next)
	if t.rules.InLedger(t.epoch, t.flights.allConfirmed) {
		t.transcript = append(t.transcript, noteOutflow)
	}
}

// watchingLimit makes a change of the rules, and notes if it leaves less room. Negative headroom alone would not
// show that, since the exposure is a bound, which can rise by itself.
func (t *Treasury) watchingLimit(change func()) {
	before := bitcoin.Amount(math.MaxInt64)
	if t.limited() {
		before = t.room()
	}
	if change(); t.limited() && t.room() < before {
		t.backlog.outlimited = true
		t.checkOutlimited()
	}
}

// checkOutlimited comes before anything joins the backlog.
func (t *Treasury) checkOutlimited() {
	t.backlog.outlimited = t.backlog.outlimited && t.limited() && t.headroom(load{}, t.market.rate) < 0
}

// limited reports whether the policy has a volume limit.
func (t *Treasury) limited() bool { return t.rules.Policy().VolumeLimit > 0 }

// room returns what the volume limit leaves. There must be one.
func (t *Treasury) room() bitcoin.Amount {
	return t.rules.RoomLeft()
}

// mostRoom returns what it could leave as of the commit point, if liars are holding the window back.
func (t *Treasury) mostRoom() bitcoin.Amount {
	return t.rules.MostRoom(t.clocksOf(t.voted))
}

// headroom returns what the volume limit leaves after the backlog and more. It can be negative.
func (t *Treasury) headroom(more load, rate bitcoin.Amount) bitcoin.Amount {
	return t.room() - t.exposure(more, rate)
}

// volume returns what counts towards the limit, with what is set aside for the backlog.
func (t *Treasury) volume() bitcoin.Amount {
	if !t.limited() {
		return 0
	}
	return t.rules.Policy().VolumeLimit - t.headroom(load{}, t.market.rate)
}

// lacks returns which of volume and funds is too small for one more request, or "", if there are such funds and room under the limit.
func (t *Treasury) lacks(amount, funds, room bitcoin.Amount) request.Code {
	switch rate := t.wantedRate(); {
	case t.limited() && amount > room:
		return request.CodeVolumeLimit
	case t.limited() && rate != t.market.rate && t.affords(rate):
		return request.CodeVolumeLimit // it is what holds the rate down
	case amount > funds:
		return request.CodeInsufficientFunds
	case t.limited() && t.exposure(load{amount: amount, requests: 1}, rate) > room:
		return request.CodeVolumeLimit
	}
	return ""
}
