package signer_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/base/store"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

// spoiltPage fails as a read does that meets a page which the program has spoilt in memory.
func spoiltPage(*plan.View) (err error) {
	defer paged.Catch(&err)
	paged.Corrupt("a page has lost its items")
	return nil
}

func wantNothingAside(t *testing.T, g *signertest.Group) {
	t.Helper()
	for i, dir := range g.Dirs {
		if aside, err := store.WasSetAside(dir); aside || err != nil {
			t.Fatalf("signer %d has set its disk aside (%v)", i, err)
		}
	}
}

// wantStopped waits until a signer has stopped by itself, and blames the program.
func wantStopped(t *testing.T, g *signertest.Group, i int, cause string) {
	t.Helper()
	select {
	case <-g.Signer(i).Done():
	case <-g.Context().Done():
		t.Fatalf("signer %d still runs", i)
	}
	if err := g.Signer(i).Err(); !errors.Is(err, signer.ErrProgram) || !strings.Contains(err.Error(), cause) {
		t.Fatalf("signer %d stopped with %v", i, err)
	}
}

func TestAFaultInMemoryCostsNoSignerItsDisk(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	for i := range signertest.Size {
		_ = g.Signer(i).View(g.Context(), spoiltPage)
		g.Await("it has reopened its folder", order.Set(0).With(i), func(h signer.Health) bool {
			wantNothingAside(t, g)
			return g.Logged(i, "opening the data folder again") == 1 && h.Ready
		})
	}
	wantWitnessesThatPay(g)

	_ = g.Signer(0).View(g.Context(), spoiltPage)
	wantStopped(t, g, 0, "a page has lost its items")
	wantNothingAside(t, g)
}

func TestAPanicStopsOnlyItsSignerAndLeavesItsTrace(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	if g.Signer(0).View(g.Context(), func(*plan.View) error { panic("a slip") }) == nil {
		t.Error("the read succeeded")
	}
	wantStopped(t, g, 0, "panic: a slip")
	if g.Logged(0, "faults_test.go") == 0 {
		t.Error("the log lacks the stack")
	}
	g.Pay("by the others")
	g.Run(0)
	wantWitnessesThatPay(g)
	wantNothingAside(t, g)
}

func removeFromDisk(t *testing.T, dir, pattern string) {
	paths, err := filepath.Glob(filepath.Join(store.DiskDir(dir), pattern))
	if check(t, err); len(paths) == 0 {
		t.Fatalf("the disk has no %s", pattern)
	}
	for _, path := range paths {
		check(t, os.RemoveAll(path))
	}
}

func TestFourSignersOutliveTheLossOfTheirState(t *testing.T) {
	for name, lost := range map[string]string{"folder": "state", "files": "state/*", "volumes": "state/*.volume"} {
		t.Run(name, func(t *testing.T) {
			g := signertest.Start(t)
			g.Pay("first")
			restartAll(t, g, func(i int) {
				if i < 4 {
					removeFromDisk(t, g.Dirs[i], lost)
				}
			})
			wantNothingAside(t, g)
			wantWitnessesThatPay(g)
		})
	}
}

func TestADiskWithoutItsSuperblockIsSetAsideAndRebuilt(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	check(t, g.Signer(0).Stop())
	removeFromDisk(t, g.Dirs[0], "SUPERBLOCK*")
	g.Run(0)
	wantWitnessesThatPay(g)
	wantLoggedOnce(t, g, order.Set(0).With(0), "setting the data aside")
}

func TestAGroupThatSetItsSoundDisksAsideTakesThemBack(t *testing.T) {
	g := signertest.Start(t)
	check(t, errors.Join(g.Signer(0).Stop(), store.SetAside(g.Dirs[0])))
	g.Run(0)
	wantWitnessesThatPay(g)
	if _, err := signer.Reinstate(g.Dirs[0], g.Charter); !errors.Is(err, store.ErrLocked) {
		t.Fatalf("while the signer runs: %v", err)
	}
	paid := g.Withdraw("last", client.Confirmed)

	restartAll(t, g, func(i int) {
		want := signer.ErrNothingAside
		if i == 0 {
			want = signer.ErrRebuilt
		}
		if _, err := signer.Reinstate(g.Dirs[i], g.Charter); !errors.Is(err, want) {
			t.Fatalf("signer %d: %v", i, err)
		}
		if i < 5 {
			check(t, store.SetAside(g.Dirs[i]))
		}
	})
	g.Await("the sound ones lack witnesses", order.Set(0).With(5).With(6), stalled(replica.Recovering, "of the 4 witnesses needed"))
	restartAll(t, g, func(i int) {
		if i >= 5 {
			return
		}
		want := "damaged"
		if i == 0 {
			want = "damaged.2" // the later of its two
		}
		if from, err := signer.Reinstate(g.Dirs[i], g.Charter); err != nil || filepath.Base(from) != want {
			t.Fatalf("signer %d took back %q: %v", i, from, err)
		}
	})
	g.Await("all are witnesses", everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
	for i := range signertest.Size {
		if got := lookUp(t, g, i, "last"); got.TxID.String() != paid.TxID {
			t.Errorf("signer %d has %+v", i, got)
		}
	}
	g.Pay("and on")
}

// A device takes writes, but no sync. No block waits for that of a seal.
func TestASignerStopsOnASyncThatFailsInTheBackground(t *testing.T) {
	g := signertest.Start(t)
	for os.Symlink(os.DevNull, filepath.Join(store.DiskDir(g.Dirs[0]), "SEAL.tmp")) != nil { // a renewal is under way
		g.Pay("first")
	}
	g.Pay("second")
	select {
	case <-g.Signer(0).Done():
	case <-g.Context().Done():
		t.Error("it runs on")
	}
}
