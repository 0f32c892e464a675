package charter_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestAnApprovalCountsAtOneTreasury(t *testing.T) {
	g := chartertest.New(5, 7)
	a, err := g.Committee.Approve(g.Keys[0].Identity, charter.Change{Action: charter.Resume, Treasury: 3}, time.Now())
	must(t, err)
	for _, n := range []uint32{0, 2, 3, charter.Group} {
		a.Change.Treasury = n
		if err := g.Committee.VerifyApproval(a); (err == nil) != (n == 3) {
			t.Errorf("at treasury %d: %v", n, err)
		}
	}
}

func TestTheLimitsOfACreation(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	create := func(first uint32, policies []*charter.Policy) charter.Change {
		return charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(first, policies)}
	}
	alike := slices.Repeat([]*charter.Policy{&c.Policy}, charter.MaxCreated+1)
	var distinct, large []*charter.Policy
	for i := range charter.MaxCreated {
		p := c.Policy
		p.Addresses = uint32(i)
		distinct = append(distinct, new(p))
		p.Deny = []string{c.Address(), c.Address()}
		large = append(large, &p)
	}
	must(t, c.CheckChange(create(1, distinct)))
	must(t, c.CheckChange(create(charter.MaxTreasuries-charter.MaxCreated, alike[1:])))
	if size := len(create(1, alike[1:]).Append(nil)); size > 2000 {
		t.Errorf("1,000 equal policies take %d bytes", size)
	}
	for want, bad := range map[string]charter.Change{
		"not 1001": create(1, alike), "not 0": create(1, nil), "fewer at a time": create(1, large),
		"numbered": create(0, distinct), "from 1 to": create(charter.MaxTreasuries-1, distinct),
		"treasury 8: min_fee_rate": create(7, []*charter.Policy{&c.Policy, {}}),
		"order of first use":       {Action: charter.Create, Treasury: charter.Group, Creates: &charter.Creation{First: 1, Uses: []int{0}}},
	} {
		if err := c.CheckChange(bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if one := create(1, distinct).Creates.Digest(); one != create(9, distinct).Creates.Digest() || one == create(1, large).Creates.Digest() {
		t.Error("a creation's digest must depend on its policies alone")
	}
}

func TestTheCountOfAddressesOnlyGrows(t *testing.T) {
	inForce := &charter.Policy{Addresses: 50, MaxFeeRate: charter.DefaultMaxFeeRate}
	for line, good := range map[string]bool{
		"addresses = 50": true, "addresses = 100_000_000": true,
		"": false, "addresses = 49": false, "addresses = -1": false, "addresses = 100_000_001": false, "addresses = 4_294_967_396": false,
	} {
		path := filepath.Join(t.TempDir(), "policy.toml")
		must(t, os.WriteFile(path, []byte("version = 1\n"+line+"\n"), 0o600))
		if _, err := charter.LoadPolicy(path, bitcoin.Regtest, inForce); (err == nil) != good || !good && !strings.Contains(err.Error(), "addresses") {
			t.Errorf("%q: %v", line, err)
		}
	}
	old := *chartertest.New(5, 7).Charter
	old.PlanVersion, old.Policy.Addresses = 4, 1
	if _, err := charter.New(old); err == nil {
		t.Error("a charter has addresses under a plan that can't store them")
	}
}
