package backup

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"quorate/client"
	"quorate/test/rig"
)

func TestDisksThatWereReplacedAtTheSamePathDoNotPassForCurrent(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	g.unplug(g.All...)
	for _, member := range g.All {
		g.Must(os.CopyFS(g.path(member, "backup"), os.DirFS(g.path(member, "away"))))
	}
	g.Start(present, g.All...)
	g.Await("health", g.healthy)
	g.wantNoReturnFrom(`backup = "away"`)

	g.wipe(g.All...)
	g.set(inFolder, g.All...)
	g.comeBack(g.All...)
}

// No operator is shown a point here, since each signer reads its backup first.
func TestRestoredFoldersWaitIfTheirBackupsHaveGoneOn(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	for _, member := range g.All {
		_, err := g.Run(present, "backup", "restore", "--config", g.path(member, "signer.toml"), "--data", g.path(member, "standby"))
		g.Must(err)
	}
	g.Start(present, g.All...)
	g.Await("health", g.healthy)
	g.Withdraw(present, "refused", 2000e8, client.Refused)
	g.Await("health", g.healthy)
	g.wipe(g.All...)
	for _, member := range g.All {
		g.Must(os.Rename(g.path(member, "standby"), g.Data(member)))
	}
	g.Start(present, g.All...)
	g.wantCopies()
	for _, member := range g.All {
		if out, err := g.moved(member); pointLine.MatchString(out) || !strings.Contains(fmt.Sprint(out, err), "own backup goes further") {
			t.Errorf("signer %d says %s (%v)", member, out, err)
		}
	}
	if g.awaitHealth("own backup goes further", 7); slices.ContainsFunc(g.All, g.Ready) {
		t.Error("a signer is ready")
	}

	g.wipe(g.All...)
	g.comeBack(g.All...)
	g.Finish()
}

func TestBackupsOf050ThatThisReleaseNeverReachedDoNotPassForCurrent(t *testing.T) {
	wantNoReturnFromBackupsOf050(t, upgradeUnplugged)
}

func upgradeUnplugged(g group) {
	g.Start(present, g.All...)
	g.awaitHealth("mount it again", 7)
}

func TestUnreachedBackupsOf050DoNotPassForCurrentAtAnotherPath(t *testing.T) {
	g, _ := leaveBackupsOf050(t, upgradeUnplugged)
	g.wantNoReturnFrom(`backup = "away"`)
}

func TestBackupsThatAreLeftInTheRestartThatUpgradesDoNotPassForCurrent(t *testing.T) {
	wantNoReturnFromBackupsOf050(t, func(group) {})
}

func wantNoReturnFromBackupsOf050(t *testing.T, beforeTheMove func(group)) {
	t.Parallel()
	g, plugIn := leaveBackupsOf050(t, beforeTheMove)
	plugIn()
	g.wantNoReturnFrom(inFolder)
}

func leaveBackupsOf050(t *testing.T, beforeTheMove func(group)) (g group, plugIn func()) {
	g = group{rig.Found(t, rig.V050)}
	g.set(inFolder, g.All...)
	g.Replace(rig.V050, g.All...)
	g.AwaitReady(g.All...)
	for _, member := range g.All {
		g.Await("a whole backup", func() bool { return g.backup("verify", member) == nil })
	}
	g.Kill(g.All...)
	plugIn = g.unplug(g.All...)
	beforeTheMove(g)
	g.switchOn(elsewhere, g.All...)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	return g, plugIn
}
