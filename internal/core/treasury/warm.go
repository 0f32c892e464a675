package treasury

import (
	"math/bits"
	"slices"

	"quorate/internal/base/prefetch"
	"quorate/internal/core/request"
)

// Among thousands of accounts, one is seldom in the processor's cache, and an epoch reads some forty lines of it and of
// what it points to. Waiting for each in turn is most of what many treasuries cost beyond one: see journal/cold-accounts.md.
// So accounts are fetched in groups, a level of pointers at a time. Nothing here changes any result.

// warmGroup is how many are fetched together. They must fit in the processor's second cache.
const warmGroup = 32

// warm comes before an epoch wakes some accounts. It passes over those that it has seen, or that are not in memory.
func (t *Treasury) warm(numbers []uint32) {
	c, epoch := &t.accounts, t.group().epoch
	var room [flightsInPage]*account
	cold := room[:0]
	for _, n := range numbers {
		if a := c.find(n); a != nil && c.slots[n].used != epoch {
			c.slots[n].used = epoch
			prefetch.Value(c.slots[n].box)
			cold = append(cold, a)
		}
	}
	for _, a := range cold {
		prefetch.Value(a.rules.Policy())
		prefetch.Value(a.wallet)
		a.warmEnds()
	}
	for _, a := range cold {
		a.pool.WarmEnds()
	}
}

// warmRuns is [Treasury.warm] for the first few of an entry's runs. It returns how many coins those have, and the rest.
func (t *Treasury) warmRuns(runs []DepositRun) (coins int, rest []DepositRun) {
	var room [warmGroup]uint32
	numbers := room[:min(len(runs), warmGroup)]
	for i := range numbers {
		numbers[i] = runs[i].Treasury
		coins += int(runs[i].Coins)
	}
	t.warm(numbers)
	return coins, runs[len(numbers):]
}

// warmSenders is [Treasury.warm] for the treasuries that some withdrawals name.
func (t *Treasury) warmSenders(items []request.Withdrawal) {
	var room [admitGroup]uint32
	numbers := room[:len(items)]
	for i := range items {
		numbers[i] = items[i].Treasury
	}
	t.warm(numbers)
}

// warmToPlan fetches the coins of an account that is about to pay.
func (a *account) warmToPlan() {
	if a.backlog.waiting > 0 {
		a.pool.WarmCoins()
	}
}

// warmOwners is [Treasury.warm] for the treasuries of some of a page's flights.
func (t *Treasury) warmOwners(p *flightPage, members uint64) {
	if t.Treasuries() == 1 {
		return
	}
	var room [flightsInPage]uint32
	owners := room[:0]
	for ; members != 0; members &= members - 1 {
		owners = append(owners, p.flights[bits.TrailingZeros64(members)].Treasury)
	}
	t.warm(slices.Compact(owners))
}

func (c *accounts) warmForSaving(numbers []uint32) {
	for _, n := range numbers {
		prefetch.Value(c.slots[n].box)
	}
	for _, n := range numbers {
		c.find(n).warmEnds()
	}
}

// warmEnds fetches the places at which an account grows.
func (a *account) warmEnds() {
	for _, why := range served {
		prefetch.Value(a.backlog.opened[why])
	}
	a.statement.Warm()
	a.deposits.Warm()
	a.booked.Warm()
	a.pool.Warm()
}
