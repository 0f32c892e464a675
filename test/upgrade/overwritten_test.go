package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/test/rig"
)

func TestOldBackupsThatArePutBackOverUpgradedFoldersSayRestored(t *testing.T) {
	g, backups := rig.FoundOfSize(t, rig.V040, 3, 4), t.TempDir()
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(os.CopyFS(filepath.Join(backups, fmt.Sprint(i)), os.DirFS(g.Data(i))))
	}
	g.Start(present, g.All...)
	g.AwaitReady(g.All...)
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(exec.Command("cp", "-a", filepath.Join(backups, fmt.Sprint(i))+"/.", g.Data(i)).Run())
	}
	g.Start(present, g.All...)
	for deadline := time.Now().Add(time.Minute); strings.Count(g.Health(present, "--json"), `"phase":"restored"`) < len(g.All); {
		if time.Now().After(deadline) {
			t.Fatal(g.Health(present))
		}
	}
}

func TestFoldersFromBeforeTheCutFoundNoSecondHistory(t *testing.T) {
	t.Parallel()
	g, old := rig.FoundOfSize(t, rig.V040, 3, 4), t.TempDir()
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(os.CopyFS(filepath.Join(old, fmt.Sprint(i)), os.DirFS(g.Data(i))))
	}
	g.Start(present, g.All...)
	g.AwaitReady(g.All...)
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(os.RemoveAll(g.Data(i)))
		g.Must(os.Rename(filepath.Join(old, fmt.Sprint(i)), g.Data(i)))
	}
	g.Start(present, g.All...)
	g.Await("a verdict", func() bool {
		return g.Ready(0) || strings.Count(g.Health(present, "--json"), `"phase":"restored"`) == len(g.All)
	})
	if g.Ready(0) {
		t.Error("the group has forgotten all since its upgrade")
	}
}
