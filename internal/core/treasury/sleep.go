package treasury

import "quorate/internal/core/treasury/pool"

// Most of what an epoch tells a treasury is news: a deposit, or that a template of its own is committed, submitted or
// confirmed. To wake it for that costs three more visits, and for most treasuries those find nothing to do.
// So one that no news can give work takes it in its sleep. See journal/the-plan-at-full-load.md.
//
// Invariant: [account.sleepsThrough] reads only what is stored, so all signers wake the same treasuries.

// tell has a treasury take some news, and wakes it only if that may give it work.
func (t *Treasury) tell(n uint32, news func(*account)) {
	g, a := t.group(), t.use(n)
	if a.woken == g.epoch || !a.sleepsThrough() {
		news(t.wake(n))
		return
	}
	a.followPlan()
	g.roster.sums.add(a, -1)
	news(a)
	g.roster.sums.add(a, +1)
	if !a.sleepsThrough() {
		t.wake(n)
		return
	}
	if last := len(t.rested) - 1; last >= 0 && t.rested[last].Treasury == n {
		t.rested = t.rested[:last]
	}
	t.rested = append(t.rested, Account{a, g}.Line())
}

// sleepsThrough reports whether nothing in the account waits for its coins, or for its templates to move on. Whatever else
// it waits for has a timer or a list of work, and what it misses of the time and the fee rate it makes up at its next wake.
func (a *account) sleepsThrough() bool {
	switch {
	case !a.agreed.has(newsInSleep), a.number == 0:
		return false
	case a.flights.onBitcoin(), a.wallets.latest > 0, a.roster.closed(): // children, moves and sweeps
		return false
	case a.backlog.waiting+a.backlog.held > 0, a.rules.CountsVolume():
		return false
	case a.rules.Closed(), a.rules.Policy().MaxCoins > 0, a.hasScreened: // sweeps, merges and returns
		return false
	}
	return !a.pool.NeedsStowing(pool.LongList)
}
