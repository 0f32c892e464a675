package access

import (
	"crypto/ed25519"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Policies is what the index reads of a [treasury.Treasury].
type Policies interface {
	Version() int
	Treasuries() uint32
	GroupRules() treasury.Rules
	GroupPauses() uint64
	PolicyOf(n uint32) (p *charter.Policy, version uint64, err error)
	RemovedKeys(n uint32, version uint64) ([]ed25519.PublicKey, error)
	FormerRequesters(n uint32, version uint64) (map[[32]byte]string, error)
}

// Load indexes every treasury of a plan.
func Load(t Policies) (*Keys, error) {
	k := new(Keys)
	k.followGroup(t)
	for n := range t.Treasuries() {
		if err := k.index(t, n); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// Follow takes an epoch that the plan has just applied.
func (k *Keys) Follow(t Policies, out *treasury.Outcome) error {
	k.followGroup(t)
	for _, n := range out.Amended {
		if err := k.index(t, n); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keys) followGroup(t Policies) {
	k.plan.Store(int64(t.Version()))
	k.groupVersion.Store(t.GroupRules().Version)
	k.groupPauses.Store(t.GroupPauses())
}

func (k *Keys) index(t Policies, n uint32) error {
	policy, version, err := t.PolicyOf(n)
	if err != nil {
		return err
	}
	// Set sees only what differs from the policy that it last took. The plan knows those before it, and in between.
	unseen := version > k.RulesVersion(n)+1 || n == k.Treasuries()
	if k.Set(n, version, policy); !unseen {
		return nil
	}
	removed, err := t.RemovedKeys(n, version)
	if err != nil {
		return err
	}
	keys := make([]Key, len(removed))
	for i, key := range removed {
		keys[i] = Key(key)
	}
	former, err := t.FormerRequesters(n, version)
	k.remember(n, keys, former)
	return err
}

// TreasuryOf returns the treasury that an event belongs to.
func TreasuryOf(e *treasury.Event) uint32 {
	if e.Deposit != nil {
		return e.Deposit.Treasury
	}
	if e.Transaction != nil {
		return e.Transaction.Treasury
	}
	if e.Uncredited != nil {
		return e.Uncredited.Treasury
	}
	return e.Record.Treasury()
}

// ShowsEvent reports whether the scope has an event.
func (s Scope) ShowsEvent(keys *Keys, e *treasury.Event) bool {
	if e.Deposit != nil || e.Transaction != nil || e.Uncredited != nil {
		return s.covers(keys, TreasuryOf(e))
	}
	return s.Shows(keys, e.Record.Requester)
}
