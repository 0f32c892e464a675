package charter

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/tomlfile"
)

// LoadPolicy reads and checks a file that holds only a policy. It is to replace inForce, which is
// nil for a new charter.
//
// No limit goes missing by oversight: the file must name each one that is in force, and on mainnet
// max_amount and volume_limit in any case, if only to say that it wants none.
func LoadPolicy(path string, network bitcoin.Network, inForce *Policy) (*Policy, error) {
	var f policyFile
	file, err := tomlfile.Read(path, fileVersion, &f)
	if err != nil {
		return nil, err
	}
	p := f.policy()
	if err := p.Check(network); err != nil {
		return nil, locate(file, err)
	}
	if inForce == nil {
		inForce = &p
	}
	if err := p.CheckGrowth(inForce); err != nil {
		return nil, locate(file, err)
	}
	for _, limit := range append([]limit{
		{"review_above", "0", false, inForce.ReviewAbove > p.ReviewAbove},
		{"max_amount", "0", true, inForce.MaxAmount > p.MaxAmount},
		{"volume_limit", "0", true, inForce.VolumeLimit > p.VolumeLimit},
		{"min_amount", "0", false, inForce.MinAmount > p.MinAmount},
		{"max_fee_rate", "100_000", false, inForce.MaxFeeRate < p.MaxFeeRate},
		{"max_fee_percent", "1_000_000", false, inForce.FeeBound() < p.FeeBound()},
		{"child_fee_budget", "2_100_000_000_000_000", false, inForce.ChildBudget() < p.ChildBudget()},
		{"screen_deposits", "false", false, inForce.ScreenDeposits && !p.ScreenDeposits},
		{"allow", "[]", false, len(inForce.Allow) > len(p.Allow)},
		{"deny", "[]", false, len(inForce.Deny) > len(p.Deny)},
	}, requesterLimits(inForce, &p)...) {
		switch {
		case file.Has(limit.key):
		case limit.dropped:
			return nil, file.Errorf(limit.key, "missing, which would lift the limit in force; give it, or write %s = %s for none", limit.key, limit.none)
		case limit.mainnet && network == bitcoin.Mainnet:
			return nil, file.Errorf(limit.key, "a mainnet policy must state it; write %s = %s for no limit", limit.key, limit.none)
		}
	}
	return &p, nil
}

// A limit is a key that a policy file may have to name, and the value that says "none".
type limit struct {
	key, none        string
	mainnet, dropped bool
}

func requesterLimits(inForce, next *Policy) (limits []limit) {
	for i, r := range next.Requesters {
		at := slices.IndexFunc(inForce.Requesters, func(old Requester) bool { return old.Name == r.Name })
		if at < 0 {
			continue
		}
		old, table := inForce.Requesters[at].Limits, fmt.Sprintf("requester[%d].", i)
		limits = append(limits,
			limit{table + "max_amount", "0", false, old.MaxAmount > r.Limits.MaxAmount},
			limit{table + "volume_limit", "0", false, old.VolumeLimit > r.Limits.VolumeLimit},
			limit{table + "allow", "[]", false, len(old.Allow) > len(r.Limits.Allow)})
	}
	return limits
}
