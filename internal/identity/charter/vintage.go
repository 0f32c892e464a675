package charter

// LooksOlderThan reports whether the policy could come from a program that doesn't know all settings of the one in
// force. Such a program shows and proposes a policy without them, and so would remove them unseen.
func (p *Policy) LooksOlderThan(inForce *Policy) bool { return p.vintage() < inForce.vintage() }

// vintage ranks a policy by the newest setting that it has. Those that came with one release share a rank.
func (p *Policy) vintage() int {
	switch {
	case p.HasControls(), p.FeeBound() != DefaultMaxFee, p.ExtraChildBudget != 0, p.ShareBacklog != 0,
		p.Addresses != 0, p.Level != Level{}, len(p.Readers) > 0:
		return 3
	case p.ShareUpTo != 0:
		return 2
	case p.MinAmount != 0:
		return 1
	}
	return 0
}
