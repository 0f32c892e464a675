package access

import "quorate/internal/core/treasury"

// Load indexes every treasury of a plan.
func Load(t *treasury.Treasury) (*Keys, error) {
	k := new(Keys)
	k.Set(0, t.RulesVersion(), t.Policy())
	return k, nil
}

// Follow takes an epoch that the plan has just applied.
func (k *Keys) Follow(t *treasury.Treasury, _ *treasury.Outcome) error {
	if k.RulesVersion(0) != t.RulesVersion() {
		k.Set(0, t.RulesVersion(), t.Policy())
	}
	return nil
}

// TreasuryOf returns the treasury that an event belongs to.
func TreasuryOf(e *treasury.Event) uint32 { return e.Record.Treasury() }

// ShowsEvent reports whether the scope has an event.
func (s Scope) ShowsEvent(keys *Keys, e *treasury.Event) bool {
	if e.Deposit != nil {
		return s.covers(keys, TreasuryOf(e))
	}
	return s.Shows(keys, e.Record.Requester)
}
