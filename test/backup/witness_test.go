package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/client"
)

// No client shows a milestone, and a refusal leaves no trace on the ledger. Only the backups can tell.
func TestImagesThatWereRolledBackWaitBesideTheirBackups(t *testing.T) {
	for name, settings := range map[string]string{"required": inFolder, "progress": inFolder + "\nbackup_required = false"} {
		t.Run(name, func(t *testing.T) {
			g := found(t, settings)
			g.Await("health", g.healthy)
			putBack := g.takeImages(g.All...)
			g.Withdraw(present, "large", 2000e8, client.Refused)
			g.Withdraw(present, "later", 2000e8, client.Refused)
			putBack()
			g.forgetMilestones()
			g.Start(present, g.All...)
			g.awaitHealth("this data folder ends before", 7)
			if out, err := g.Run(present, g.Withdrawal("large", 50_000, "--timeout", "5s")...); err == nil {
				t.Errorf("a refused id was taken anew: %s", out)
			}
		})
	}
}

// Three folders go back in a way that no seal shows, and run beside the two signers that missed the refusal.
func TestThreeUnnoticedOldFoldersWaitBesideTheirBackups(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	putBack := g.takeImages(0, 1, 2)
	g.Kill(5, 6)
	g.Withdraw(present, "large", 2000e8, client.Refused)
	g.Withdraw(present, "later", 2000e8, client.Refused)
	g.Kill(3, 4)
	putBack()
	g.forgetMilestones()
	g.Start(present, 0, 1, 2, 5, 6)
	g.awaitHealth("this data folder ends before", 3)
	if out, err := g.Run(present, g.Withdrawal("large", 50_000, "--timeout", "5s")...); err == nil {
		t.Fatalf("a refused id was taken anew: %s", out)
	}

	g.Start(present, 3, 4) // they bring the three as far as their backups
	g.Await("health", g.healthy)
	g.Withdraw(present, "large", 2000e8, client.Refused)
}

func (g group) forgetMilestones() {
	g.Must(filepath.WalkDir(g.Dir, func(path string, file os.DirEntry, err error) error {
		if err == nil && strings.Contains(file.Name(), "MILESTONE-") {
			return os.Remove(path)
		}
		return err
	}))
}
