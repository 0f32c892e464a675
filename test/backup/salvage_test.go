package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

func TestASalvageTakesAFolderForAnOriginalOnlyIfItsBackupAgrees(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	putBack := g.takeImages(0)
	for _, id := range []string{"large", "later", "last"} {
		g.Withdraw(present, id, 2000e8, client.Refused)
	}
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	putBack()
	g.unplug(1)

	records := g.Charter().Policy.Requesters[0].Name + "=" + g.Write("id,address,amount\n")
	run := func(command string, member int) string {
		return g.Do(present, "succession", command, "--config", g.path(member, "signer.toml"), "--requests", records, "--screened", "no", g.path(member, "handover"))
	}
	for member, reason := range []string{"its backup is further on", "its backup can't be read"} {
		require.Contains(t, run("salvage", member), "in doubt, since")
		require.Contains(t, run("check", member), "no original: "+reason)
	}
	for _, member := range g.All[2:] {
		out := run("salvage", member)
		require.NotContains(t, out, "no original")
		require.NotContains(t, out, "in doubt, since")
	}
}
