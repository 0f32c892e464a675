package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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

	// A local folder was meant after all. That earns only a warning.
	const warning = "shares a file system with the data"
	g.Must(os.WriteFile(table, nil, 0o600))
	g.Await("health", g.healthy)
	g.awaitHealth(warning, 1)
	if out, err := g.Run(present, "backup", "verify", "--config", g.path(0, "signer.toml")); err != nil || !strings.Contains(out, warning) {
		t.Errorf("verify says %q, %v", out, err)
	}
}
