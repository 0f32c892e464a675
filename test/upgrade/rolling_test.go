package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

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

// The older signers take the change for a cancel, and would answer about that.
func TestAHalfUpgradedGroupSaysWhyItCannotEndAnEra(t *testing.T) {
	t.Parallel()
	g := rig.FoundOfSize(t, rig.V060, 3, 4)
	g.Replace(present, 0)
	g.AwaitReady(g.All...)
	_, err := g.Run(present, "members", "propose", "--same", "--key", g.Key(0), "--timeout", "10s")
	require.ErrorContains(t, err, "upgrade every signer first")
}
