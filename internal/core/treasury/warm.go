package treasury

import "quorate/internal/base/prefetch"

// warm comes before the use of an account. Among thousands, one is seldom in the processor's cache, and an epoch
// reads some forty lines of it. That is most of what many treasuries cost beyond one: see journal/cold-accounts.md.
func (c *cachedAccount) warm() {
	prefetch.Value(c.Box)
	a := c.Peek()
	prefetch.Value(a.rules.Policy())
	prefetch.Value(a.wallet)
	prefetch.Value(a.backlog.opened[forTurn])
	a.statement.Warm()
	a.deposits.Warm()
	a.booked.Warm()
	a.pool.Warm()
}
