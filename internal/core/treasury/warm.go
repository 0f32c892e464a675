package treasury

import (
	"math/bits"

	"quorate/internal/base/bitcoin"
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

// warm comes before a step changes some accounts, the ith of which has the number that owner gives. It fetches each level of
// all before the next. It passes over those that are warm. Those that are not in memory get their homes derived together.
func (t *Treasury) warm(n int, owner func(i int) uint32, levels ...func(a *account, i int)) {
	type found struct {
		*account
		i int
	}
	c := &t.accounts
	var room [flightsInPage]found
	cold := room[:0]
	var absent []bitcoin.Place
	for i := range n {
		switch number := owner(i); {
		case number >= t.Treasuries():
		case c.find(number) == nil:
			absent = append(absent, bitcoin.Place{Treasury: number})
		case c.isCold(number):
			c.warmings++
			c.slots[number].warmed = c.warmings
			cold = append(cold, found{c.find(number), i})
			c.find(number).warmCore()
		}
	}
	if len(absent) > 1 { // loading an account derives its home, and the deriver keeps what it needs for that
		t.group().committee.Wallet().Deriver().WitnessScripts(absent)
	}
	for _, level := range levels {
		for _, a := range cold {
			level(a.account, a.i)
		}
	}
}

func (c *accounts) isCold(n uint32) bool {
	return c.slots[n].warmed == 0 || c.warmings-c.slots[n].warmed > staysWarm
}

// warmReceivers is [Treasury.warm] for some deposits.
func (t *Treasury) warmReceivers(some []arriving) {
	t.warm(len(some), func(i int) uint32 { return some[i].run.Treasury }, func(a *account, _ int) {
		prefetch.Value(&a.pool)
		a.deposits.WarmHead()
		a.booked.WarmHead()
	}, func(a *account, _ int) {
		prefetch.Value(&a.rules.Policy().ScreenDeposits)
		a.pool.Warm()
		a.deposits.WarmPush()
		a.booked.WarmPush()
	}, func(a *account, i int) {
		a.pool.WarmDeposit(some[i].coin.Amount)
	})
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
		}
		if !yield(i, a) {
			return
		}
	}
}

// warmCore fetches what every step reads of an account. It reads nothing itself.
func (a *account) warmCore() {
	if a == nil { // it never is, but the compiler's own check would read it, and wait for that
		return
	}
	prefetch.Between(&a.number, &a.backlog.unopened.Queue)
	a.backlog.unopened.WarmHead()
	a.rules.WarmCore()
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
		prefetch.Value(&a.rules)
		prefetch.Value(a.wallet)
		a.backlog.warm(forTurn)
	}
	if a := payer(2); a != nil {
		a.pool.Warm()
		a.rules.WarmNames()
	}
	if a := payer(1); a != nil {
		a.pool.WarmPick(a.backlog.line(forTurn).most)
	}
	if a := payer(0); a != nil {
		a.pool.WarmCoin(a.backlog.line(forTurn).most)
	}
}

// warmSenders is [Treasury.warm] for the treasuries that some withdrawals name.
func (t *Treasury) warmSenders(items []request.Withdrawal) {
	t.warm(len(items), func(i int) uint32 { return items[i].Treasury }, func(a *account, _ int) {
		prefetch.Between(&a.rules, &a.statement)
		a.statement.WarmHead()
		prefetch.Value(&a.unassigned)
	}, func(a *account, _ int) {
		prefetch.Value(a.wallet)
		a.rules.WarmNames()
		a.backlog.warm(forTurn)
		a.statement.WarmPush()
		a.pool.Warm()
	}, func(a *account, _ int) {
		a.rules.WarmRequesters()
		a.pool.WarmLargest()
	})
}

// warmOwners is [Treasury.warm] for the treasuries of some of a page's flights, which the ledger has got or has confirmed.
func (t *Treasury) warmOwners(p *flightPage, members uint64, confirmed bool) {
	if t.Treasuries() == 1 {
		return
	}
	var room [flightsInPage]*flight
	some := room[:0]
	for ; members != 0; members &= members - 1 {
		some = append(some, &p.flights[bits.TrailingZeros64(members)])
		prefetch.Value(some[len(some)-1])
	}
	t.warm(len(some), func(i int) uint32 { return some[i].Treasury }, func(a *account, _ int) {
		prefetch.Value(&a.pool)
		if confirmed {
			a.booked.WarmHead()
		}
	}, func(a *account, i int) {
		prefetch.Value(a.wallet)
		some[i].warmTexts()
		a.pool.Warm()
		if confirmed {
			a.booked.WarmPush()
		}
	}, func(a *account, i int) {
		change := some[i].Outputs[len(some[i].Outputs)-1].Amount
		a.pool.WarmOutput(change)
		if confirmed {
			a.pool.WarmDeposit(change)
		}
	})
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
		a := c.find(n)
		a.backlog.warm(forTurn)
		a.statement.WarmSave()
		a.deposits.WarmSave()
		a.booked.WarmSave()
		a.pool.WarmChanges()
	}
}

func (ls *lines) warm(why reason) { prefetch.Value(ls.opened[why]) }
