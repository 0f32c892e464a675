package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
	g.Must(signer.ReadRemains(signer.Config{Dir: filepath.Join(g.Data(member), "t0"), Committee: g.Charter().Founding(), Keys: secrets}, func(r treasury.Remains) error {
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

// A restored group of 0.3.0 has its ledger down. Five run 0.4.0, and one of the other two takes a lookalike.
func TestALookalikeThat040DoubtedIsNotConfirmedByTheUpgrade(t *testing.T) {
	t.Parallel()
	g := restored(t, rig.V030)
	g.KillLedger()
	g.Start(rig.V030, g.All...)
	g.AwaitReady(g.All...)
	for _, member := range rig.Five {
		g.Replace(rig.V040, member)
		g.AwaitReady(member)
	}
	undo := g.OnlyThrough(6)
	g.Do(rig.V030, "withdraw", "--id", "lookalike", "--to", rig.Payee("forgotten"), "--amount", "7000")
	undo()
	g.StartLedger(rig.V040, 0)
	g.Await("halt", func() bool { return halted(g, rig.V040) >= 5 })
	g.Replace(present, g.All...)
	g.ReplaceLedger(present)
	awaitHaltOnLookalike(g)
	if health := g.Health(present, "--json"); strings.Contains(g.Log(5)+g.Log(6), "the old one can't open this folder") {
		t.Errorf("a signer without the doubt can't go back: %s", health)
	}
}

// Release 0.3.0 noted no doubt.
func TestALookalikeThat030PlannedIsNotConfirmedByTheUpgrade(t *testing.T) {
	t.Parallel()
	g := restored(t, rig.V030)
	g.KillLedger()
	g.Start(rig.V030, g.All...)
	g.AwaitReady(g.All...)
	g.Do(rig.V030, "withdraw", "--id", "lookalike", "--to", rig.Payee("forgotten"), "--amount", "7000")
	g.Replace(present, g.All...)
	g.StartLedger(present, 0)
	awaitHaltOnLookalike(g)
	if health := g.Health(present, "--json"); !strings.Contains(health, "If the group was ever restored") {
		t.Errorf("health doesn't say what to do: %s", health)
	}
}

func TestAnUntaggedPaymentInFlightCrossesTheCutOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V030)
	g.KillLedger()
	g.Withdraw(rig.V030, "in-flight", 7000, client.Received)
	g.Unvouched = true
	g.Replace(present, g.All...)
	g.Await("wait for the word", func() bool { return halted(g, present) >= 5 })
	if health := g.Health(present, "--json"); !strings.Contains(health, "the old release can still be started") {
		t.Errorf("the signers can't go back: %s", health)
	}
	g.Unvouched = false
	g.StartLedger(present, 0)
	upgrade(g, g.All...)
	finish(g)
}

func awaitHaltOnLookalike(g *rig.Group) {
	g.Await("halt after the upgrade", func() bool {
		if out, _ := g.Run(present, "status", "lookalike", "--json", "--timeout", "3s"); strings.Contains(out, `"confirmed"`) {
			g.T.Fatal("the lookalike is confirmed")
		}
		return halted(g, present) >= 5
	})
}

// One of the first five may have copied a peer's state too, so reaching the cut shows nothing about its own history.
func TestEverySignerKeepsItsOldFiles(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V040)
	g.ReplaceLedger(present)
	upgrade(g, rig.Five...)
	upgrade(g, 5, 6)
	for _, member := range g.All {
		if _, err := os.Stat(filepath.Join(g.Data(member), "t0/KEEP_REPLACED")); err != nil {
			t.Errorf("signer %d: %v", member, err)
		}
	}
}
