package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/rig"
)

// voteToEndEra has five operators vote, once the group runs the plan for that.
func voteToEndEra(g *rig.Group) {
	g.Await("plan 7", func() bool {
		_, err := g.Run(rig.Present, "members", "propose", "--same", "--dry-run", "--key", g.Key(0))
		return err == nil
	})
	g.Vote(rig.Present, g.All[:5], "members", "propose", "--same")
}

func awaitEra(g *rig.Group, words string, signers int) {
	g.Await(words, func() bool {
		out, _ := g.Run(rig.Present, "members", "show", "--key", g.Key(0))
		return strings.Count(out, words) == signers
	})
}

func TestASignerOf060ThatMissedAnEraJoinsItOnceUpgraded(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V060)
	load := g.StartLoad(rig.V060)
	g.Replace(rig.Present, g.All[:6]...)
	g.AwaitReady(g.All...)
	_, err := g.Run(rig.Present, "members", "propose", "--same", "--key", g.Key(0))
	require.ErrorContains(t, err, "upgrade every signer")

	g.Kill(6)
	voteToEndEra(g)
	awaitEra(g, "era 1, ready", 6)
	load.AwaitPayments()
	g.Start(rig.Present, 6)
	awaitEra(g, "era 1, ready", 7)
	load.Finish()
	g.Finish()
	g.WantNothingSetAside(g.All...)
}

// An empty disk of such a group begins in the old order, as a folder from before the cut does.
func TestAGroupThatWentThroughTheCutEndsFurtherEras(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V040)
	g.MakeHistory(rig.V040)
	g.Kill(g.All...)
	g.ReplaceLedger(rig.Present)
	g.Start(rig.Present, g.All[:6]...)
	g.AwaitReady(g.All[:6]...)
	load := g.StartLoad(rig.Present)
	voteToEndEra(g)
	awaitEra(g, "era 2, ready", 6)
	g.Kill(5)
	g.Must(os.RemoveAll(g.Data(5)))
	g.Start(rig.Present, 5, 6)
	awaitEra(g, "era 2, ready", 7)
	load.Finish()
	g.Finish()
	g.WantNothingSetAside(g.All...)
}
