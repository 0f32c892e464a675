package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"quorate/client"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/keys"
	"quorate/internal/server/signer"
	"quorate/test/rig"
)

func TestAnOldCharterIsFoundedByBothPrograms(t *testing.T) {
	each(t, []*rig.Release{rig.V010, rig.V040}, func(t *testing.T, old *rig.Release) {
		g := rig.Found(t, old)
		g.Kill(g.All...)
		for _, member := range g.All {
			founder := old
			if member == 3 {
				g.ReplaceLedger(present)
			}
			if member >= 3 {
				founder = present
			}
			g.Must(os.RemoveAll(g.Data(member)))
			found := exec.CommandContext(g.Ctx, founder.Program(t), "init", "--config", filepath.Join(g.Data(member), "../signer.toml"))
			if out, err := found.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
		}
		upgrade(g, rig.Five...)
		g.Withdraw(present, "first", 7000, client.Confirmed)
		upgrade(g, 5, 6)
		finish(g)
	})
}

// Without its superblock, a folder no longer says that it is past the cut.
func TestASignerThatHasLostItsEraRebuilds(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V040)
	g.ReplaceLedger(present)
	upgrade(g, rig.Five...)
	g.Withdraw(present, "after", 7000, client.Confirmed)
	g.Kill(g.All...)
	copies, err := filepath.Glob(filepath.Join(g.Data(0), "*/current/SUPERBLOCK*"))
	if g.Must(err); len(copies) != 2 {
		t.Fatalf("the superblock is in %q", copies)
	}
	for _, file := range copies {
		g.Must(os.Remove(file))
	}
	upgrade(g, g.All...)
	g.Kill(1, 2)
	g.Withdraw(present, "with-the-rebuilt", 7000, client.Confirmed)
	g.Finish()
}

// remainingIDs reads a stopped signer's folder as a salvage does.
func remainingIDs(g *rig.Group, member int) map[string]bool {
	secrets, err := keys.Load(g.Key(member), keys.Plain())
	g.Must(err)
	ids := map[string]bool{}
	g.Must(signer.ReadRemains(filepath.Join(g.Data(member), "t0"), g.Charter(), secrets, func(r treasury.Remains) error {
		for number := range r.Requests() {
			record, err := r.Request(number + 1)
			if err != nil {
				return err
			}
			ids[record.ID] = true
		}
		return nil
	}))
	return ids
}

func TestASalvageReadsAnOldFolderAndLeavesItToItsRelease(t *testing.T) {
	each(t, []*rig.Release{rig.V010, rig.V020, rig.V030, rig.V040}, func(t *testing.T, old *rig.Release) {
		g := rig.Found(t, old)
		g.Kill(5, 6)
		g.Withdraw(old, "before", 7000, client.Confirmed)
		g.Kill(g.All...)
		if ids := remainingIDs(g, 0); !ids["before"] {
			t.Errorf("the folder has %v", ids)
		}
		g.Start(old, rig.Five...)
		g.Withdraw(old, "later", 7000, client.Confirmed)
		g.WantNothingSetAside(0)
	})
}
