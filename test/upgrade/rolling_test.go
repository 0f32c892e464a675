package upgrade

import (
	"testing"

	"quorate/test/rig"
)

// In 3-of-3, as in 6-of-7, neither release's signers are enough for an answer.
func TestAHalfUpgradedGroupAgreesOnTheHistoryOfItsRules(t *testing.T) {
	t.Parallel()
	old := rig.V060
	g := rig.FoundOfSize(t, old, 3, 3)
	policy := g.Do(old, "rules", "show", "--toml")
	g.Vote(old, g.All, "treasury", "create", g.Write(policy))
	g.Vote(old, g.All, "rules", "propose", "--treasury", "t0.1", g.Write("min_amount = 1000\n"+policy))
	before := g.Do(old, "rules", "history", "--treasury", "t0.1", "--json")
	g.Replace(present, 0)
	g.AwaitReady(g.All...)
	if now := g.Do(present, "rules", "history", "--treasury", "t0.1", "--json"); now != before {
		t.Errorf("the history was\n%sand is\n%s", before, now)
	}
}
