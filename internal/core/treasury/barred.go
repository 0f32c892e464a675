package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/paged"
)

// No template pays an address of a wallet that is closed, or closing. Nothing leads back from a script to its address, so the
// survey (survey.go) first lists those addresses, and then *bars* their wallets. [account.bars] is the one judge of that.
//
// Invariants:
//
//  1. No served request is barred. A treasury holds such requests when it is first woken after the bar has moved.
//  2. So nothing that plans a payment needs to ask. Sweeps and returns do, and [account.draft] asserts it of every template.
//
// The way out for a held request is a cancel, and for a sweep or a return another vote. A repeal of the closing lifts the bar.

// listAddresses enters some of the group's addresses.
func (g *group) listAddresses(places []bitcoin.Place) {
	for i, witness := range g.committee.Deriver().WitnessScripts(places) {
		g.wallets.survey.entries.add(g.records.store, places[i].Wallet(), bitcoin.P2WSH(witness))
	}
}

// lists reports whether a script is on the list of a wallet that is barred.
func (v *survey) lists(s *paged.Store, script []byte) bool {
	if v.barred == 0 || !bitcoin.IsP2WSH(script) {
		return false
	}
	for wallet := range v.barred {
		if v.entries.has(s, wallet, script) {
			return true
		}
	}
	return false
}

// bars reports whether the treasury must not pay a script. Before [closedAreBarred], that goes only for its own closed homes.
func (a *account) bars(script []byte) bool {
	w := a.wallets
	below := max(w.open, w.survey.barred)
	if below == 0 {
		return false
	}
	if home := a.wallet.Find(script); home >= 0 {
		return home < below
	}
	return w.survey.lists(a.records.store, script)
}

// Bars reports whether a script is in one of the group's wallets that is closed or closing. It is for the operators of another
// group, who may be about to pay it. No answer is known until those are listed, which no earlier plan does.
func (t *Treasury) Bars(script []byte) (barred, known bool, err error) {
	defer paged.Catch(&err)
	g := t.group()
	v := &g.wallets.survey
	if v.lists(g.records.store, script) {
		return true, true, nil
	}
	return false, v.barred >= max(g.wallets.open, g.closing.closingBelow()) && !v.owesAdded(), nil
}

// barBelow moves the bar, or has it take in further addresses.
func (t *Treasury) barBelow(wallet int) {
	g := t.group()
	g.wallets.survey.barred, g.wallets.survey.barredAt = wallet, g.epoch
	g.roster.unrated = g.roster.work[later].Len() // those with held requests may now pay them
	for _, a := range t.awake {
		a.followBar()
	}
}

// followBar holds the requests that are now barred, and has those looked at that were.
func (a *account) followBar() {
	a.holdForbidden()
	a.reviewAll(forPolicy)
}
