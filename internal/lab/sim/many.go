package sim

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// In these runs the operators create treasuries during the storm, and later double their addresses. Clients and
// depositors use them all from the start. Treasury 0 alone is paused, limited and robbed, as in any other run.
const (
	firstMany       = 500_000_000_000
	firstManyBacked = 790_000_000_000 // these also have backups, slow disks and nodes that lag

	manyTreasuries, manyAddresses = 4, 16
	mostTreasuries                = 512 // in a test that creates its own
)

func (w *world) hasMany() bool {
	if w.closesMany() {
		return true
	}
	return w.hasMiners() && w.Seed%3 == 2 || w.Seed >= firstMany && w.Seed < firstMany+100_000_000_000 || w.Seed >= firstManyBacked && w.Seed < firstUpgraded
}

// treasuries returns how many the run has by its end.
func (w *world) treasuries() uint32 {
	if w.hasMany() {
		return manyTreasuries
	}
	return 1
}

func (w *world) anyTreasury() uint32 {
	if w.hasMany() {
		return w.rng.Uint32N(manyTreasuries)
	}
	return 0
}

func (w *world) anyPlace() bitcoin.Place {
	return bitcoin.Place{Treasury: w.anyTreasury(), Index: w.rng.Uint32N(manyAddresses + 1)}.In(w.anyWallet())
}

func (w *world) startMany() {
	w.duringStorm(40, func() {
		if !w.growsLate() || w.closures.highest > 0 {
			w.grow()
		}
	})
	w.duringStorm(12, func() {
		if w.open() < 20 {
			w.ledger.depositAt(w.anyPlace(), w.mint(1+w.rng.IntN(3), 3000, 1e7))
		}
	})
}

// grow puts the next step to the operators, and reports whether none is left.
func (w *world) grow() bool {
	if !w.hasMany() {
		return true
	}
	ranges := 0 // one for each treasury, and then one for each that was widened
	for _, p := range w.honestPlans() {
		ranges = max(ranges, p.rangesSent-p.walletsSent-p.closuresSent)
	}
	policy := w.createdPolicy()
	w.drawSharing(policy)
	switch group := w.groupRules(); {
	case group.Paused:
		w.putToOperators(charter.Change{Action: charter.Resume, Treasury: charter.Group, Version: group.Version})
	case ranges < manyTreasuries:
		creation := charter.NewCreation(1, slices.Repeat([]*charter.Policy{policy}, manyTreasuries-1))
		w.putToOperators(charter.Change{Action: charter.Create, Treasury: charter.Group, Version: group.Version, Creates: creation})
	case ranges < 2*manyTreasuries-1:
		policy.Addresses = manyAddresses
		number := uint32(ranges - manyTreasuries + 1)
		w.putToOperators(charter.Change{Action: charter.SetPolicy, Treasury: number, Version: w.versionOfFirstPolicy(number), Policy: policy})
	default:
		return true
	}
	return false
}

// versionOfFirstPolicy returns the newest version at which an honest signer has a created treasury under its first policy.
// The group's pauses raise it.
func (w *world) versionOfFirstPolicy(number uint32) (newest uint64) {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil && n.process != nil && n.process.replica.Treasury() != nil }) {
		n.peek(func() {
			if p, version, err := n.process.replica.Treasury().PolicyOf(number); err == nil && p.Addresses < manyAddresses {
				newest = max(newest, version)
			}
		})
	}
	return newest
}

func (w *world) createdPolicy() *charter.Policy {
	first := &w.group.Charter.Policy
	p := &charter.Policy{Requesters: first.Requesters, MinFeeRate: first.MinFeeRate, MaxFeeRate: first.MaxFeeRate, Addresses: manyAddresses / 2, Controls: first.Controls}
	p.ScreenDeposits = first.ScreenDeposits
	if w.Seed%5 < 2 {
		p.Level = charter.Level{MaxCoins: 4, MergeFeeRate: p.MaxFeeRate}
	}
	return p
}

// honestPlans returns the honest signers that have a state.
func (w *world) honestPlans() (signers []*process) {
	for _, n := range w.nodes {
		if p := n.process; p != nil && n.liar == nil && p.replica.Treasury() != nil {
			signers = append(signers, p)
		}
	}
	return signers
}

// groupRules returns the newest rules of the whole group that an honest signer knows.
func (w *world) groupRules() (newest treasury.Rules) {
	for _, p := range w.honestPlans() {
		if rules := p.replica.Treasury().GroupRules(); rules.Version >= newest.Version {
			newest = rules
		}
	}
	return newest
}

// rulesOf returns what a signer admits a treasury's requests by, or nil if it knows no such treasury.
// It loads no page: a check must not meet the faults that are meant for the signer.
func (p *process) rulesOf(number uint32) *treasury.Rules {
	t := p.replica.Treasury()
	if t == nil || number >= t.Treasuries() {
		return nil
	}
	rules, group := treasury.Rules{Policy: p.w.createdPolicy()}, t.GroupRules()
	if number == 0 {
		rules = t.Rules()
	}
	rules.Paused, rules.Version = rules.Paused || group.Paused, rules.Version+group.Version
	rules.Closed = rules.Closed || group.Closed
	return &rules
}

// payInside makes v a payment to one of the group's own deposit addresses, unless another version has that one.
func (w *world) payInside(v *version) {
	if at := w.anyPlace(); !at.IsHome() && w.clients.byScript[string(w.ledger.scriptAt(at))] == nil {
		w.count("many: payment within the group")
		v.script = w.ledger.scriptAt(at)
	}
}

// walletOf returns the wallet by which a treasury's transactions are priced.
func (w *world) walletOf(number uint32) *bitcoin.Wallet {
	return w.group.Charter.Wallet().Of(number, w.hasMany())
}

// auditTreasuries compares the balance of each created treasury with the ledger's.
func (w *world) auditTreasuries(p *process) {
	for n := uint32(1); n < w.treasuries(); n++ {
		account, err := p.replica.Treasury().Account(n)
		must(err)
		if got, want := account.Summary().Balance, w.ledger.balanceOf(n); got != want {
			w.fail("audit: %v counts %d satoshis in treasury %d, and the ledger %d", p.node, got, n, want)
		}
		w.Reached["many: payment of a created treasury audited"] += int(account.Summary().Totals.Confirmed)
	}
	if early := w.ledger.early; w.hasMany() && len(early) > 0 {
		w.fail("audit: the payment in %s never arrived", early[0].coin.Text())
	}
}
