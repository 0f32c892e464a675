package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quorate/client"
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

func TestCopiesOfAnOldReleasesFoldersGoThroughTheCutOnceTheirPointIsNamed(t *testing.T) {
	t.Parallel()
	g := rig.FoundOfSize(t, rig.V040, 3, 4)
	g.Withdraw(rig.V040, "last", 50_000, client.Confirmed)
	g.Kill(g.All...)
	g.ReplaceLedger(present)
	for _, i := range g.All {
		g.Must(os.CopyFS(g.Data(i)+".old", os.DirFS(g.Data(i))))
	}
	g.Start(present, g.All...)
	g.AwaitReady(g.All...)
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(exec.Command("cp", "-a", g.Data(i)+".old/.", g.Data(i)).Run())
		for _, pattern := range []string{g.Key(i) + ".UPGRADED-*", g.Data(i) + "/UPGRADED-*"} { // that upgrade was a mistake
			marks, _ := filepath.Glob(pattern)
			g.Must(os.Remove(marks[0]))
		}
	}
	g.Start(present, g.All...)
	shown := regexp.MustCompile(`point +(\S+)\n.*\nlast request +number 1, id last .*\n$`)
	for _, i := range g.All[:3] {
		moved := []string{"moved", "--config", filepath.Join(filepath.Dir(g.Data(i)), "signer.toml")}
		var found []string
		g.Await("a point", func() bool {
			out, _ := g.Run(present, moved...)
			found = shown.FindStringSubmatch(out)
			return found != nil
		})
		g.Do(present, append(moved, "--to", found[1], "--timeout", "30s")...)
	}
	g.AwaitReady(g.All...)
	g.Vote(present, g.All[:3], "resume")
	g.Withdraw(present, "next", 50_000, client.Confirmed)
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
		t.Fatal("the group has forgotten all since its upgrade")
	}

	g.Kill(g.All...) // the upgrade was a rehearsal
	for _, i := range g.All {
		marks, _ := filepath.Glob(g.Key(i) + ".UPGRADED-*")
		g.Must(os.Remove(marks[0]))
	}
	g.Start(present, g.All...)
	g.AwaitReady(g.All...)
}

// withOlderFolders returns a stopped group of 0.4.0. swap exchanges a signer's folder for another, such as "older".
func withOlderFolders(t *testing.T) (g *rig.Group, swap func(out, in string, members ...int)) {
	t.Parallel()
	g, aside := rig.FoundOfSize(t, rig.V040, 5, 7), t.TempDir()
	at := func(name string, i int) string { return filepath.Join(aside, fmt.Sprint(name, i)) }
	g.Kill(g.All...)
	for _, i := range g.All {
		g.Must(os.CopyFS(at("older", i), os.DirFS(g.Data(i))))
	}
	g.Start(rig.V040, g.All...)
	g.AwaitReady(g.All...)
	g.Pause(rig.V040)
	for range 20 { // more rounds than a cut takes
		g.Do(rig.V040, "balance")
	}
	g.Kill(g.All...)
	return g, func(out, in string, members ...int) {
		g.Kill(members...)
		for _, i := range members {
			g.Must(os.Rename(g.Data(i), at(out, i)))
			g.Must(os.Rename(at(in, i), g.Data(i)))
		}
		g.Start(present, members...)
	}
}

func TestNewerFoldersCanBePutBackAfterAnUpgradeFromOlderOnes(t *testing.T) {
	g, swap := withOlderFolders(t)
	swap("newer", "older", g.All...)
	g.AwaitReady(g.All...)
	swap("mistaken", "newer", g.All...)
	g.Await("a verdict", func() bool {
		return g.Ready(0) || strings.Count(g.Health(present, "--json"), `"phase":"restored"`) == len(g.All)
	})
	if !g.Ready(0) {
		t.Error("the newer folders count as copies")
	}
}

func TestAHaltOnAMistakenUpgradeEndsOnceTheNewerFoldersAreBack(t *testing.T) {
	g, swap := withOlderFolders(t)
	swap("newer", "older", rig.Five...)
	g.AwaitReady(rig.Five...)
	g.Start(present, 5, 6)
	for halted, i := range rig.Five {
		g.Await("a halt", func() bool { return strings.Count(g.Health(present, "--json"), `"phase":"halted"`) >= 2+halted })
		swap("mistaken", "newer", i)
	}
	g.AwaitReady(g.All...)
}
