package treasury

import (
	"cmp"
	"fmt"

	"quorate/internal/core/request"
)

const (
	// HeldPrefix begins the reason why a held request waits.
	HeldPrefix = request.HeldPrefix
	// ReturningPrefix begins that of one which will be paid with no further change of the rules.
	ReturningPrefix = HeldPrefix + "the policy allows it, and it will be paid "
	// HeldForEver is that of one which a closed group has given up.
	HeldForEver = HeldPrefix + "the group that admitted it has closed, so it will never be paid"
)

// shortOf has the answer that a new request would get for the same lack.
var shortOf = [reasons]request.Code{
	forFunds: request.CodeInsufficientFunds, forVolume: request.CodeVolumeLimit, forLimit: request.CodeVolumeLimit, forFees: request.CodeFeeLimit,
	forQuota: request.CodeVolumeLimit, forOlder: request.CodeVolumeLimit, forRoom: request.CodeInsufficientFunds, forFloor: request.CodeFeeLimit,
	forExcess: request.CodeInsufficientFunds,
}

// Holdup says why the next request to be planned has to wait, or returns "" if none does.
func (a Account) Holdup() string {
	for _, why := range served {
		if a.backlog.line(why).Len() > 0 {
			return a.explainLine(why)
		}
	}
	return ""
}

// explain says why a pending or received request has no template, or returns "" if it has one or is about to get it.
func (a *account) explain(r *record) string {
	switch why := r.reason(); {
	case why == planned:
		return ""
	case why == forReview:
		return a.explainReview(r)
	case a.inDoubt(*r):
		return HeldInDoubt
	case why == givenUp:
		return HeldForEver
	case !why.isServed():
		return a.explainHeld(r)
	case a.explainLine(why) == "" && a.gathering() > 0:
		return "it waits for other requests to share its transaction"
	default:
		return a.explainLine(why)
	}
}

func (a *account) explainLine(why reason) string {
	switch {
	case a.paused():
		return "the operators have paused payouts"
	case !a.nodesTake(a.rate):
		return a.explainLowRate()
	case a.full():
		return "too many transactions are unconfirmed"
	case a.wallets.holders.waiting:
		return "the signers that hold an old wallet's keys have yet to say that they are at work"
	case why != forTurn && a.vets() && a.pool.Aside() > 0:
		return "it needs coins of an old wallet, and too few of the signers that hold that wallet's keys are at work"
	case why == forRelease:
		return "it waits for coins, with requests that were released from a hold"
	case why == forCoins && a.flights.onBitcoin():
		return "the coins to pay it wait for a block, since nodes relay only so many unmined transactions that hang together"
	case why == forCoins:
		return "the coins to pay it are in transactions on their way to the ledger"
	case why == forMerge:
		return "small coins are being consolidated to pay it"
	case a.backlog.more || a.stopsLaterLines():
		return "earlier requests have yet to get their coins"
	}
	return ""
}

// explainHeld asks the policy itself, since a request keeps its reason until the review reaches it.
func (a *account) explainHeld(r *record) string {
	barred, lack := a.forbids(r), shortOf[r.reason()]
	if r.reason() == forRoom {
		lack = cmp.Or(a.lacks(one(r.amount, true), a.releasable(), a.room()), lack)
	}
	if !a.listsKeyOf(r) {
		barred = request.CodeKeyNotListed
	}
	switch atRisk := a.rules.Closed() && !a.needsOnlyTime(r); {
	case barred == "" && lack == "":
		return ReturningPrefix + "shortly"
	case atRisk && !a.rules.Paused():
		return HeldPrefix + "the group has closed, and may yet pay it (" + string(cmp.Or(barred, lack)) + "); the handover waits until it is paid, or the operators cancel it"
	case atRisk && barred == "":
		return HeldPrefix + "the group has closed, and may yet pay it if there is room (" + string(lack) + "); the operators' next resume decides that"
	case atRisk && barred != request.CodeKeyNotListed:
		return HeldPrefix + "the group has closed, and the policy now forbids it (" + string(barred) + "), so it is never paid unless the operators allow it before they resume"
	case atRisk:
		return HeldPrefix + "the group has closed, so it is never paid unless the operators list its key again, and allow it, before they resume"
	case barred == "" && a.beyondLimits(r):
		return HeldPrefix + "it is larger than a whole volume limit, and is not paid unless the operators raise that (" + string(request.CodeVolumeLimit) + ")"
	case barred == "" && r.reason() == forLimit:
		return HeldPrefix + "with its fees it is larger than the whole volume limit, and is not paid unless the operators raise that, or those fees fall (" + string(lack) + ")"
	case barred == "" && a.isDust(r):
		return ReturningPrefix + fmt.Sprintf("once Bitcoin's nodes take it, which call less than %d satoshis to its address dust (%s)", a.wallet.DustOf(r.script), request.CodeAmountTooSmall)
	case barred == "" && r.reason() == forFloor:
		return ReturningPrefix + "once its bound on fees allows, since " + a.describeFloor() + " (" + string(lack) + ")"
	case barred == "":
		return ReturningPrefix + "once there is room for it (" + string(lack) + ")"
	case barred != request.CodeKeyNotListed && a.bars(r.script) && a.agreed.has(closedAreBarred):
		return HeldPrefix + "its address is in a wallet of this group that is closed or closing, so cancel it (" + string(barred) + ")"
	case barred != request.CodeKeyNotListed:
		return HeldPrefix + "the policy now forbids it (" + string(barred) + ")"
	case r.key() == [32]byte{}:
		return HeldPrefix + "it is older than the record of keys, and is not paid unless the operators list all its requester's keys again"
	}
	return HeldPrefix + "the operators removed its key, and it is not paid unless they list that again"
}
