package charter

import (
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
	for _, limit := range []struct {
		key, none        string
		mainnet, dropped bool
	}{
		{"max_amount", "0", true, inForce.MaxAmount > p.MaxAmount},
		{"volume_limit", "0", true, inForce.VolumeLimit > p.VolumeLimit},
		{"min_amount", "0", false, inForce.MinAmount > p.MinAmount},
		{"max_fee_rate", "100_000", false, inForce.MaxFeeRate < p.MaxFeeRate},
		{"max_fee_percent", "1_000_000", false, inForce.FeeBound() < p.FeeBound()},
		{"child_fee_budget", "2_100_000_000_000_000", false, inForce.ChildBudget() < p.ChildBudget()},
		{"allow", "[]", false, len(inForce.Allow) > len(p.Allow)},
		{"deny", "[]", false, len(inForce.Deny) > len(p.Deny)},
	} {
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
