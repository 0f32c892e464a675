package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/base/mounts"
	"quorate/test/rig"
)

// It is not parallel, since its table is in the environment.
func TestASignerMakesNoBackupBeneathAMissingMount(t *testing.T) {
	table := filepath.Join(t.TempDir(), "fstab")
	t.Setenv(mounts.Variable, table)
	g := group{rig.Found(t, present)}
	g.Must(os.Mkdir(g.path(0, "backup"), 0o700))
	g.Must(os.WriteFile(table, []byte("LABEL=backup "+g.path(0, "backup")+" ext4 nofail 0 2\n"), 0o600))
	g.configure(inFolder, 0)
	g.awaitHealth("is not mounted", 1)
	if made, _ := os.ReadDir(g.path(0, "backup")); len(made) > 0 || g.healthy() {
		t.Errorf("health passes, or the mount point has %v", made)
	}

	g.wantRefusal("init", 0, "is not mounted")

	// No table lists it, and the signer still waits for its operator.
	g.Must(os.WriteFile(table, nil, 0o600))
	g.awaitHealth("run 'quorate backup init' once", 1)
	if made, _ := os.ReadDir(g.path(0, "backup")); len(made) > 0 || g.healthy() {
		t.Errorf("health passes, or the unlisted mount point has %v", made)
	}

	// A local folder was meant after all. That earns only a warning.
	const warning = "shares a file system with the data"
	for _, words := range []string{"made ", "there already"} {
		if out := g.Do(present, "backup", "init", "--config", g.path(0, "signer.toml")); !strings.Contains(out, words) || !strings.Contains(out, "warning") {
			t.Errorf("init says %q", out)
		}
	}
	g.Await("health", g.healthy)
	g.awaitHealth(warning, 1)
	if out, err := g.Run(present, "backup", "verify", "--config", g.path(0, "signer.toml")); err != nil || !strings.Contains(out, warning) {
		t.Errorf("verify says %q, %v", out, err)
	}
}

// Too few backups are left to record a lapse, so the group waits. Two operators remake their folders, and two name others.
func TestAGroupGoesOnAfterFourStoresAreGoneForGood(t *testing.T) {
	g := found(t, inFolder)
	g.MakeHistory(present)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	for member := range 4 {
		g.Must(os.RemoveAll(g.path(member, "backup")))
	}
	g.Start(present, g.All...)
	g.awaitHealth("only if it is lost for good, run 'quorate backup init'", 4)
	if out, err := g.Run(present, g.Withdrawal("waits", 50_000, "--timeout", "3s")...); err == nil {
		t.Fatalf("three backups have acknowledged a request: %s", out)
	}

	g.makeFolders(0) // the other three can now lapse
	g.Withdraw(present, "waits", 50_000, client.Confirmed)
	g.makeFolders(1)
	g.switchOn(elsewhere, 2, 3)
	g.Await("health", g.healthy)

	g.wipe(g.All...)
	g.comeBack(g.All...)
	g.Finish()
}
