package local

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/base/store"
	"quorate/internal/ops/fleet"
)

// flip damages the middle of what a file holds, leaving aside zeros that were written ahead.
func flip(t *testing.T, path string) (flipped bool) {
	data, err := os.ReadFile(path)
	must(t, err)
	used := len(bytes.TrimRight(data, "\x00"))
	if used == 0 {
		return false
	}
	data[used/2] ^= 0x10
	must(t, os.WriteFile(path, data, 0o600))
	return true
}

func TestASignerSurvivesDamageToEachKindOfFile(t *testing.T) {
	t.Parallel()
	c := start(t, t.TempDir(), funded(t, Options{}))
	p, first := c.Signer(0), pay(t, c, "t0", "first", stranger)
	for i, pattern := range []string{
		"FORMAT", "blocks/SYNCED", "blocks/*.segment", "history/SYNCED", "history/*.segment",
		"state/SYNCED", "state/MANIFEST-*", "state/OPTIONS-*", "state/*.volume", "state/*.sst",
	} {
		must(t, p.stop())
		must(t, p.Restart())
		must(t, c.WaitReady(patience(t)))
		id := fmt.Sprint("before ", i)
		pay(t, c, "t0", id, stranger)
		_, err := connect(t, c, "t0").StatusVia(patience(t), 0, id)
		must(t, err)
		must(t, p.stop())

		paths, err := filepath.Glob(filepath.Join(p.DataDir(), "t0", "current", pattern))
		must(t, err)
		flipped := false
		for _, path := range paths {
			flipped = flip(t, path) || flipped
		}
		if !flipped {
			t.Fatalf("%s: there is nothing to damage", pattern)
		}
		must(t, p.Restart())
		if err := c.WaitReady(patience(t)); err != nil {
			t.Fatalf("%s: %v", pattern, err)
		}
		var got []client.Result
		eventually(t, "it answers after damage to "+pattern, func() bool {
			got, err = connect(t, c, "t0").StatusVia(patience(t), 0, "first", id)
			return err == nil
		})
		if got[0].TxID != first || got[1].Status != client.Confirmed {
			t.Fatalf("%s: the signer says %+v", pattern, got)
		}
	}
	must(t, c.Signer(1).Kill()) // so that the quorum needs p
	pay(t, c, "t0", "last", stranger)
}

func TestASecondProcessLeavesTheDataAlone(t *testing.T) {
	t.Parallel()
	c := start(t, t.TempDir(), funded(t, Options{}))
	// Another member's configuration has ports of its own. With the first's keys, only the lock is in the way.
	must(t, c.Signer(1).Kill())
	keys, err := os.ReadFile(fleet.KeyFile(c.dir, "signer0", "t0"))
	must(t, err)
	must(t, os.WriteFile(fleet.KeyFile(c.dir, "signer1", "t0"), keys, 0o600))
	file := fleet.ConfigFile(c.dir, "signer1")
	out, err := exec.CommandContext(patience(t), binary, "signer", "--config", file, "--data", c.Signer(0).DataDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), store.ErrLocked.Error()) {
		t.Errorf("the second process ended with %v:\n%s", err, out)
	}
	pay(t, c, "t0", "after", stranger)
}
