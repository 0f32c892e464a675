package treasury

import (
	"bytes"
	"slices"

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

const (
	// A wallet's list is spread over so many pages, by the start of each script's hash. An entry has the next bytes.
	listBits, listEntry = 12, 12
	hashStart           = 2 // in a P2WSH script
)

func listedAs(wallet int, script []byte) (page paged.Key, entry []byte) {
	hash := script[hashStart:]
	bucket := (uint64(hash[0])<<8 | uint64(hash[1])) % (1 << listBits)
	return paged.Key{Space: spaceRoster, Part: partBarred, Page: uint64(wallet)<<listBits | bucket}, hash[2:][:listEntry]
}

func hasEntry(page, entry []byte) bool {
	for other := range slices.Chunk(page, listEntry) {
		if bytes.Equal(other, entry) {
			return true
		}
	}
	return false
}

// listAddresses enters some of the group's addresses. An earlier vote, which was repealed, may have entered them already.
func (g *group) listAddresses(places []bitcoin.Place) {
	for i, witness := range g.committee.Deriver().WitnessScripts(places) {
		key, entry := listedAs(places[i].Wallet(), bitcoin.P2WSH(witness))
		if page := g.records.store.Find(key); !hasEntry(page, entry) {
			g.records.store.Set(key, slices.Concat(page, entry))
		}
	}
}

// lists reports whether a script is on the list of a wallet that is barred.
func (v *survey) lists(s *paged.Store, script []byte) bool {
	if v.barred == 0 || !bitcoin.IsP2WSH(script) {
		return false
	}
	for wallet := range v.barred {
		if key, entry := listedAs(wallet, script); hasEntry(s.Find(key), entry) {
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

// barBelow moves the bar.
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
