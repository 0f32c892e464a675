// Package upgrade runs earlier releases, built from this repository's history, and replaces them with the
// present program. It checks what docs/upgrading.md promises, from the outside: see package rig.
package upgrade

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"quorate/client"
	"quorate/test/rig"
)

var present = rig.Present

const slow = 200 * time.Millisecond

func TestMain(m *testing.M) { rig.Main(m) }

func each(t *testing.T, releases []*rig.Release, run func(*testing.T, *rig.Release)) {
	t.Parallel()
	for _, old := range releases {
		t.Run(old.Name, func(t *testing.T) {
			t.Parallel()
			run(t, old)
		})
	}
}

// crashed returns a group with a history, whose signers were killed under load. Its ledger is upgraded.
func crashed(t *testing.T, old *rig.Release) *rig.Group {
	g := rig.Found(t, old)
	g.MakeHistory(old)
	g.Crash(old, func() {})
	time.Sleep(rig.Delay / 2) // half of the payments in flight confirm unseen, and half are lost with the mempool
	g.ReplaceLedger(present)
	return g
}

// upgrade replaces the signers' programs, and waits until they are ready.
func upgrade(g *rig.Group, members ...int) {
	g.Kill(members...)
	g.Start(present, members...)
	g.AwaitReady(members...)
}

func finish(g *rig.Group) {
	g.AwaitReady(g.All...)
	g.Finish()
	g.WantNothingSetAside(g.All...)
}

// wantNoService fails if a withdrawal is acknowledged. It may still be paid later, once.
func wantNoService(g *rig.Group, r *rig.Release, id string) {
	if out, err := g.Run(r, g.Withdrawal(id, 50_000, "--timeout", "2s")...); err == nil {
		g.T.Fatalf("neither program has a quorum, and %s got: %s", r.Name, out)
	}
}

func TestFoldersKilledUnderLoadOpenWhole(t *testing.T) {
	each(t, rig.Releases, func(t *testing.T, old *rig.Release) {
		g := crashed(t, old)
		upgrade(g, g.All...)
		finish(g)
	})
}

func TestAPauseOutlastsTheCut(t *testing.T) {
	each(t, rig.Earlier, func(t *testing.T, old *rig.Release) {
		g := rig.Found(t, old)
		g.MakeHistory(old)
		g.Crash(old, func() { g.Pause(old) })
		g.ReplaceLedger(present)
		upgrade(g, g.All...)
		_, err := g.Run(present, g.Withdrawal("in-the-pause", 50_000, "--timeout", "8s")...)
		wantError(t, err, "paused")
		finish(g)
	})
}

// Only signers 2, 3 and 4 of the first five saw the last payments. Each latecomer is then needed for a quorum.
func TestLatecomersAndAnEmptyDiskJoin(t *testing.T) {
	each(t, rig.Earlier, func(t *testing.T, old *rig.Release) {
		g := crashed(t, old)
		upgrade(g, 2, 3, 4, 5, 6)
		g.Finish()
		g.Must(os.RemoveAll(g.Data(0)))
		upgrade(g, 0, 1)
		g.Kill(3, 4)
		g.Withdraw(present, "with-the-latecomers", 50_000, client.Confirmed)
		g.Finish()
		g.WantNothingSetAside(g.All...)
	})
}

// An empty disk counts once it is level with four intact ones, as at any other time.
func TestEmptyDisksWaitForFourIntactOnes(t *testing.T) {
	t.Parallel()
	g := crashed(t, rig.V040)
	g.Must(errors.Join(os.RemoveAll(g.Data(3)), os.RemoveAll(g.Data(4))))
	g.Start(present, 2, 3, 4, 5, 6)
	wantNoService(g, present, "too-soon")
	upgrade(g, 1)
	g.Finish()
	upgrade(g, 0)
	finish(g)
}

func TestTheCutIsMadeOverSlowLinks(t *testing.T) {
	each(t, []*rig.Release{rig.V010, rig.V040}, func(t *testing.T, old *rig.Release) {
		g := crashed(t, old)
		g.SlowLinks(slow, 3, 4) // they were killed last, and so know the most
		upgrade(g, g.All...)
		finish(g)
	})
}

func TestADamagedFolderIsMendedAcrossTheCut(t *testing.T) {
	each(t, []*rig.Release{rig.V020, rig.V040}, func(t *testing.T, old *rig.Release) {
		g := crashed(t, old)
		volumes, err := filepath.Glob(filepath.Join(g.Data(0), "*/current/state/*.volume"))
		g.Must(err)
		const key = "\x01progress" // every checkpoint of those releases writes it
		path := volumes[len(volumes)-1]
		content := []byte(g.Read(path))
		content[bytes.LastIndex(content, []byte(key))+len(key)+2] ^= 1
		g.Must(os.WriteFile(path, content, 0o600))
		upgrade(g, g.All...)
		g.Kill(1, 2)
		g.Finish()
		g.WantNothingSetAside(g.All...)
	})
}

func TestTheCutOutlastsKills(t *testing.T) {
	each(t, []*rig.Release{rig.V010, rig.V040}, func(t *testing.T, old *rig.Release) {
		g, rng := crashed(t, old), rand.New(rand.NewPCG(1, 1))
		// Each life is a little longer, so the kills fall on one step after another.
		g.Start(present, g.All...)
		for life := 20 * time.Millisecond; ; life += life / 8 {
			if time.Sleep(life); g.Ready(rng.IntN(7)) || g.Ctx.Err() != nil {
				break
			}
			g.Replace(present, rng.Perm(7)[:3+rng.IntN(5)]...)
		}
		g.Replace(present, g.All...)
		finish(g)
	})
}

func TestAGroupThatRanEveryReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V010)
	g.MakeHistory(rig.V010)
	for _, old := range rig.Earlier {
		g.Kill(g.All...)
		g.ReplaceLedger(old)
		g.Start(old, g.All...)
		g.AwaitReady(g.All...)
		load := g.StartLoad(old)
		load.AwaitPayments()
		g.Kill(g.All...)
		load.Kill()
	}
	g.ReplaceLedger(present)
	upgrade(g, g.All...)
	finish(g)
}

func TestAGroupHalfwayThroughItsLastUpgradeOpensWhole(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V030)
	g.MakeHistory(rig.V030)
	g.ReplaceLedger(rig.V040)
	g.Replace(rig.V040, 0, 2, 4, 6)
	g.AwaitReady(g.All...)
	g.Crash(rig.V030, func() {})
	g.ReplaceLedger(present)
	upgrade(g, g.All...)
	finish(g)
}

var (
	saysUpgrade   = regexp.MustCompile(`(?i)upgrad|(earlier|later|older|newer) (release|program)|protocol version`)
	refusesFolder = regexp.MustCompile(`(?i)format|upgrad|(later|newer) (release|program)`)
)

// A client of 0.4.0 sends throughout, and is never restarted.
func TestOperatorsUpgradeOneAtATime(t *testing.T) {
	t.Parallel()
	old := rig.V040
	g := rig.Found(t, old)
	g.MakeHistory(old)
	load := g.StartLoad(old)
	load.AwaitPayments()
	g.ReplaceLedger(present)
	for member := range 7 {
		if g.Replace(present, member); member == 2 || member == 3 {
			wantNoService(g, old, "by-the-old")
			wantNoService(g, present, "by-the-new")
		} else {
			load.AwaitPayments()
		}
	}
	load.Finish()
	finish(g)
}

func TestOldAndNewSignersRefuseEachOtherClearly(t *testing.T) {
	each(t, rig.Earlier, func(t *testing.T, old *rig.Release) {
		g := rig.Found(t, old)
		g.Withdraw(old, "paid", 50_000, client.Confirmed)
		g.ReplaceLedger(present)
		logged := []int{0: len(g.Log(0)), 6: len(g.Log(6))}
		g.Replace(present, 0, 1, 2, 3)
		wantNoService(g, old, "by-the-old")
		for _, member := range []int{0, 6} {
			g.Await("word of the other release in the log", func() bool { return saysUpgrade.MatchString(g.Log(member)[logged[member]:]) })
		}
		g.Await("word of the upgrade in health", func() bool { return saysUpgrade.MatchString(g.Health(present)) })
		if g.Ready(0) {
			t.Error("one of four upgraded signers is ready")
		}
		upgrade(g, 4)
		g.Finish() // while two old signers still run
		upgrade(g, 5, 6)
		finish(g)
	})
}

// After going back, the four are needed for a quorum, so their folders must be whole.
func TestOperatorsGoBackBeforeFiveArePresent(t *testing.T) {
	each(t, rig.Earlier, func(t *testing.T, old *rig.Release) {
		g := rig.Found(t, old)
		g.MakeHistory(old)
		g.Crash(old, func() {})
		g.Start(present, 0, 1, 2, 3)
		wantNoService(g, present, "too-soon")
		g.Replace(old, rig.Five...)
		g.AwaitReady(rig.Five...)
		load := g.StartLoad(old)
		load.AwaitPayments()
		g.Kill(g.All...)
		load.Kill()

		g.ReplaceLedger(present)
		upgrade(g, 0, 1, 2, 3, 5) // what the first attempt left is now out of date
		upgrade(g, 4, 6)
		finish(g)
	})
}

// Five old programs that still ran would pay again what the new ones have paid.
func TestNoEarlierReleaseOpensAFolderAfterTheCut(t *testing.T) {
	each(t, rig.Earlier, func(t *testing.T, old *rig.Release) {
		g := rig.Found(t, old)
		g.ReplaceLedger(present)
		upgrade(g, g.All...)
		g.Withdraw(present, "paid", 50_000, client.Confirmed)
		g.Kill(0)
		before := filesIn(g, g.Data(0))
		g.AwaitRefusal(old, 0, refusesFolder)
		if !maps.Equal(before, filesIn(g, g.Data(0))) {
			t.Error("the earlier release has changed the folder")
		}
		upgrade(g, 0)
		finish(g)
	})
}

// filesIn returns the content of every file in a folder, by path.
func filesIn(g *rig.Group, dir string) map[string]string {
	files := map[string]string{}
	g.Must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path] = g.Read(path)
		}
		return err
	}))
	return files
}
