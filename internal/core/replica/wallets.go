package replica

import (
	"quorate/internal/identity/charter"
)

// coming is the wallet that the group has voted for, while its era is closing.
type coming struct {
	vote    uint64             // see [treasury.Closing]
	next    *charter.Committee // nil if that vote brings no wallet
	witness string
}

// nextWallet returns the zero value unless a new wallet is voted.
func (c *closing) nextWallet() coming {
	s := c.plan.Status().Closing
	if s.Replaces == nil || !s.Replaces.NewWallet {
		return coming{}
	}
	if c.coming.vote != s.Amended {
		c.coming = coming{vote: s.Amended}
		if next, err := c.cfg.After(s.Replaces); err == nil {
			c.coming.next, c.coming.witness = next, string(next.Wallet().WitnessScript())
		}
	}
	return c.coming
}

// awaits says what the signer lacks for a new wallet, which would otherwise take change that it can't see or spend.
func (c *closing) awaits() (key, ledger bool) {
	w := c.nextWallet()
	if w.next == nil {
		return false, false
	}
	stays := w.next.Card(c.self).Identity.Equal(c.cfg.Card(c.self).Identity)
	return stays && c.cfg.lacksKey(w.next, c.self), c.follower.Status().Prepared != w.witness
}

// lacksKey reports whether a member is to sign for a committee's latest wallet, and the caller has yet to load that key.
func (c *Config) lacksKey(committee *charter.Committee, member int) bool {
	latest := committee.Wallet()
	return c.HasKey != nil && committee.Holds(member, latest.Number()) && !c.HasKey(latest.Key(member))
}

// NextWallet returns the witness script of the wallet that the group has voted for, or "": see [ledger.Preparing].
// Once the era has ended it stays the same, since the ledger has yet to hear that the wallet begins.
func (r *Replica) NextWallet() string {
	switch {
	case r.running == nil:
		return ""
	case r.Ended():
		return r.running.closing.coming.witness
	}
	return r.running.closing.nextWallet().witness
}

// AwaitsWallet says what keeps the signer from being ready for that wallet: its own key in it, or its ledger.
func (r *Replica) AwaitsWallet() (key, ledger bool) {
	if r.running == nil {
		return false, false
	}
	return r.running.closing.awaits()
}
