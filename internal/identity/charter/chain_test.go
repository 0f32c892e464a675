package charter_test

import (
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestCharterNamesItsChain(t *testing.T) {
	plain := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion = 5 }).Charter
	draft := *plain
	draft.Policy.SetChildBudget(0)
	var err error
	draft.Chain, err = charter.ParseChain("0:"+strings.Repeat("0f", 32), 6)
	must(t, err)
	onChain, err := charter.New(draft)
	must(t, err)
	path := filepath.Join(t.TempDir(), "charter.toml")
	must(t, onChain.Save(path))
	loaded, err := charter.Load(path)
	must(t, err)
	if loaded.Chain != draft.Chain || loaded.Policy.ChildBudget() != 0 || loaded.Fingerprint() != onChain.Fingerprint() || loaded.Fingerprint() == plain.Fingerprint() {
		t.Errorf("loaded %+v", loaded.Chain)
	}
	for want, edit := range map[string]func(*charter.Charter){
		"plan_version":          func(c *charter.Charter) { c.PlanVersion = 4 },
		"opening":               func(c *charter.Charter) { c.Opening = charter.Opening{Position: 1, Digest: [32]byte{1}} },
		"bitcoin.start_hash":    func(c *charter.Charter) { c.Chain.StartHash = [32]byte{} },
		"bitcoin.cluster_count": func(c *charter.Charter) { c.Chain.ClusterCount = 1 },
		"bitcoin.cluster_vsize": func(c *charter.Charter) { c.Chain.ClusterVSize = 30_000 },
		"child_fee_budget":      func(c *charter.Charter) { c.Policy.SetChildBudget(-1) },
		"bitcoin.confirmations": func(c *charter.Charter) { c.Chain.Confirmations = 0 },
	} {
		bad := draft
		edit(&bad)
		if _, err := charter.New(bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
