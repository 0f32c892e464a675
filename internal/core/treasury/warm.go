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

// An account is taken to be in that cache still, until so many others were fetched.
const staysWarm = 128

// warm comes before an epoch changes some accounts. It passes over those that are warm, or that are not in memory.
func (t *Treasury) warm(numbers []uint32) {
	c := &t.accounts
	var room [flightsInPage]*account
	cold := room[:0]
	for _, n := range numbers {
		if a := c.find(n); a != nil && c.isCold(n) {
			c.warmings++
			c.slots[n].warmed = c.warmings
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

func (c *accounts) isCold(n uint32) bool {
	return c.slots[n].warmed == 0 || c.warmings-c.slots[n].warmed > staysWarm
}

// warmReceivers is [Treasury.warm] for some deposits, and fetches their shelves too.
func (t *Treasury) warmReceivers(some []arriving) {
	if t.Treasuries() == 1 {
		return
	}
	var room [warmGroup]uint32
	numbers := room[:len(some)]
	for i := range some {
		numbers[i] = some[i].run.Treasury
	}
	t.warm(numbers)
	for i, n := range numbers {
		if a := t.accounts.find(n); a != nil {
			a.pool.WarmShelf(some[i].coin.Amount)
		}
	}
}

// eachAwake yields the woken accounts, and fetches each a few turns ahead. A large epoch's don't fit in the cache
// together, so every step would wait for each again.
func (t *Treasury) eachAwake(yield func(int, *account) bool) {
	const ahead = 4
	awake := t.awake
	for i, a := range awake {
		if i+2*ahead < len(awake) {
			awake[i+2*ahead].warmCore()
		}
		if i+ahead < len(awake) {
			prefetch.Value(awake[i+ahead].rules.Policy())
			awake[i+ahead].backlog.warm(forTurn)
		}
		if !yield(i, a) {
			return
		}
	}
}

// warmCore fetches what every step reads of an account. It reads nothing itself.
func (a *account) warmCore() {
	prefetch.Between(&a.number, &a.pool)
	a.pool.WarmSums()
}

// warmPayers fetches the coins of the accounts that are about to pay, after the one at a place among the woken.
func (t *Treasury) warmPayers(at int) {
	payer := func(ahead int) *account {
		if at+ahead < len(t.awake) && t.awake[at+ahead].backlog.waiting > 0 {
			return t.awake[at+ahead]
		}
		return nil
	}
	if a := payer(3); a != nil {
		prefetch.Value(&a.pool)
		prefetch.Value(a.wallet)
	}
	if a := payer(2); a != nil {
		a.pool.Warm()
	}
	if a := payer(1); a != nil {
		a.pool.WarmCoins()
	}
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

// warmCores is [Treasury.warmOwners] for a step that changes no coin.
func (t *Treasury) warmCores(p *flightPage, members uint64) {
	for ; members != 0 && t.Treasuries() > 1; members &= members - 1 {
		if n := p.flights[bits.TrailingZeros64(members)].Treasury; t.InMemory(n) && t.accounts.isCold(n) {
			t.accounts.find(n).warmCore()
		}
	}
}

func (c *accounts) warmForSaving(numbers []uint32) {
	for _, n := range numbers {
		prefetch.Value(c.slots[n].box)
	}
	for _, n := range numbers {
		c.find(n).warmEnds()
		c.find(n).pool.WarmChanges()
	}
}

// warmEnds fetches the places at which an account grows.
func (a *account) warmEnds() {
	for _, why := range served {
		a.backlog.warm(why)
	}
	a.statement.Warm()
	a.deposits.Warm()
	a.booked.Warm()
	a.pool.Warm()
}

func (ls *lines) warm(why reason) { prefetch.Value(ls.opened[why]) }
