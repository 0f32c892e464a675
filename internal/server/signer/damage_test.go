package signer_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"quorate/client"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

// flipBit changes the newest copy of a text in some of a data folder's files, and reports whether it found one.
func flipBit(t *testing.T, dir, files, text string) bool {
	paths, err := filepath.Glob(filepath.Join(dir, "current", files))
	check(t, err)
	for _, path := range slices.Backward(paths) {
		content, err := os.ReadFile(path)
		check(t, err)
		if at := bytes.LastIndex(content, []byte(text)); at >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			check(t, err)
			_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
			check(t, errors.Join(err, file.Close()))
			return true
		}
	}
	return false
}

func oldID(n int) string { return fmt.Sprintf("old-%060d", n) }

func rottenID(member int) string { return oldID(100 + 200*member) }

// rottenGroup returns a group in which some members each have one flipped bit, in an old record of their own.
func rottenGroup(t *testing.T, rotten order.Set) *signertest.Group {
	const requests = 20_000 // enough for a checkpoint
	g := signertest.Start(t)
	var refused sync.WaitGroup
	for n := range requests {
		if n == 2000 { // so that the checkpoint has those that go bad
			refused.Wait()
		}
		refused.Add(1)
		w := client.Withdrawal{ID: oldID(n), Address: apitest.Address(1), Amount: 1e15}
		g.Client.Send(t.Context(), w, func(client.Result, error) { refused.Done() })
	}
	refused.Wait()
	for i := range rotten.All() {
		g.Await("a page is on the disk", order.Set(0).With(i), func(signer.Health) bool {
			return flipBit(t, g.Dirs[i], "state/*.volume", rottenID(i))
		})
	}
	g.Pay("unnoticed")
	g.Await("all are well", everyone, well)
	return g
}

// wantWhole checks that all are ready witnesses, have every damaged record, and have set nothing aside.
func wantWhole(t *testing.T, g *signertest.Group) {
	t.Helper()
	g.Await("all are ready", everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
	for i := range signertest.Size {
		for member := range signertest.Size {
			if r := lookUp(t, g, i, rottenID(member)); r.Status != request.Refused {
				t.Errorf("signer %d has %+v", i, r)
			}
		}
		if g.Logged(i, "setting the data aside") > 0 {
			t.Errorf("signer %d set its disk aside", i)
		}
	}
	g.Pay("afterwards")
}

func TestACopyIsTakenFromDisksWithOneBadBitEach(t *testing.T) {
	const wiped = signertest.Size - 1
	g := rottenGroup(t, everyone.Without(wiped))
	check(t, g.Signer(wiped).Stop())
	check(t, os.RemoveAll(g.Dirs[wiped]))
	g.Run(wiped)
	wantWhole(t, g)
}

// restartAll stops every member, harms its folder, and starts it again.
func restartAll(t *testing.T, g *signertest.Group, harm func(member int)) {
	for i := range signertest.Size {
		check(t, g.Signer(i).Stop())
	}
	for i := range signertest.Size {
		harm(i)
		g.Run(i)
	}
}

// dropCachedRecords has a member read its old records from the disk again. A restart doesn't do that, since it looks up
// the requests in its log of blocks. A save with nothing in flight does, but signers save at times of their own.
func dropCachedRecords(t *testing.T, g *signertest.Group, member int) {
	g.Await("nothing is in flight", order.Set(0).With(member), func(h signer.Health) bool { return h.Ready && h.Summary.InFlight == 0 })
	check(t, g.Signer(member).Presave(g.Context()))
}

// One group meets each kind of damage in turn, at all seven at once, since filling it takes seconds.
func TestAGroupOutlivesDamageAtEverySigner(t *testing.T) {
	g := rottenGroup(t, everyone)
	rot := func(i int) {
		if !flipBit(t, g.Dirs[i], "state/*.volume", rottenID(i)) {
			t.Fatalf("signer %d has no such page", i)
		}
	}
	mended := func(n int) {
		t.Helper()
		for i := range signertest.Size {
			g.Await("the damage is mended", order.Set(0).With(i), func(signer.Health) bool { return g.Logged(i, "is whole again") >= n })
		}
		wantWhole(t, g)
	}

	t.Log("the scrub finds it")
	for i := range signertest.Size {
		for more := true; more; {
			u, err := g.Signer(i).Scrub(g.Context())
			check(t, err)
			more = u.Scrubbing
		}
	}
	mended(1)
	if disk := g.Signer(0).Health().Disk; disk.Damaged != 0 || disk.Mended != 1 || disk.Scrubbed == 0 || disk.ScrubbedAt.IsZero() {
		t.Errorf("after a pass: %+v", disk)
	}
	first, err := g.Signer(0).Scrub(g.Context())
	check(t, err)

	t.Log("the start finds it, in a batch that it replays")
	restartAll(t, g, rot)
	mended(2)
	if disk := g.Signer(0).Health().Disk; !first.Scrubbing || !disk.Scrubbing {
		t.Errorf("the scrub was %+v, and after a restart is %+v", first, disk)
	}

	t.Log("the plan finds it, when the requests are sent again")
	restartAll(t, g, func(int) {})
	g.Await("all are well", everyone, well)
	for i := range signertest.Size {
		rot(i)
		dropCachedRecords(t, g, i)
	}
	for i := range signertest.Size {
		for _, amount := range []int64{1e15, 1e15 + 1} { // only the conflict is sure to be read by every signer
			w := client.Withdrawal{ID: rottenID(i), Address: apitest.Address(1), Amount: amount}
			if result, err := g.Client.Withdraw(g.Context(), w, client.Confirmed); result.Status != client.Refused {
				t.Fatalf("sent again: %+v, %v", result, err)
			}
		}
	}
	mended(3)

	t.Log("the index is damaged")
	restartAll(t, g, func(i int) {
		tables, err := filepath.Glob(filepath.Join(g.Dirs[i], "current", "state", "*.sst"))
		check(t, err)
		check(t, os.Truncate(tables[0], 10))
	})
	wantWhole(t, g)
	for i := range signertest.Size {
		if g.Logged(i, "salvaged") != 1 {
			t.Errorf("signer %d salvaged nothing", i)
		}
	}

	t.Log("the old files go only once all is whole")
	replaced := filepath.Join(g.Dirs[0], "current", "replaced")
	_, err = os.Stat(filepath.Join(replaced, "state"))
	check(t, err)
	g.Await("they are gone", order.Set(0).With(0), func(signer.Health) bool {
		_, err := g.Signer(0).Scrub(g.Context())
		check(t, err)
		_, err = os.Stat(replaced)
		return errors.Is(err, os.ErrNotExist)
	})
}

func TestASignerWithoutItsLogOfBlocksKeepsItsState(t *testing.T) {
	g := signertest.Start(t)
	g.Pay(strings.Repeat("x", 40))
	check(t, g.Signer(0).Stop())
	check(t, os.RemoveAll(filepath.Join(g.Dirs[0], "current", "blocks")))
	for i := 4; i < signertest.Size; i++ {
		check(t, g.Signer(i).Stop())
	}
	g.Run(0)
	if h := g.Signer(0).Health(); h.Witness || h.Phase == "snapshot" {
		t.Errorf("it may have forgotten a block, and has its state, yet it is %+v", h)
	}
	g.Run(4)
	g.Run(5)
	g.Await("it is a witness again", order.Set(0).With(0), func(h signer.Health) bool { return h.Ready && h.Witness })
	g.Pay("afterwards")
}

func TestTheScrubFindsDamagedLogsOfBlocks(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	for i := range signertest.Size {
		file, err := os.OpenFile(filepath.Join(g.Dirs[i], "current", "blocks", "0000000001.segment"), os.O_WRONLY, 0)
		check(t, err)
		_, err = file.WriteAt([]byte("damage"), 100)
		check(t, errors.Join(err, file.Close()))
	}
	for i := range signertest.Size {
		g.Await("the log is salvaged", order.Set(0).With(i), func(signer.Health) bool {
			_, _ = g.Signer(i).Scrub(g.Context()) // it fails with the damage
			return g.Logged(i, "salvaged") == 1
		})
		g.Pay(fmt.Sprint("after ", i))
		g.Await("all are witnesses", everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
	}
	restartAll(t, g, func(int) {})
	g.Pay("afterwards")
}

// zeroLastSector takes several batches that the index doesn't have yet.
func zeroLastSector(t *testing.T, dir string) {
	volumes, err := filepath.Glob(filepath.Join(dir, "current", "state", "*.volume"))
	check(t, err)
	content, err := os.ReadFile(volumes[len(volumes)-1])
	check(t, err)
	clear(content[max(len(content)-4096, 0):])
	check(t, os.WriteFile(volumes[len(volumes)-1], content, 0o600))
}

func TestFourSignersOutliveTheLossOfTheirVolumesLastSector(t *testing.T) {
	g := rottenGroup(t, 0)
	restartAll(t, g, func(i int) {
		if i < 4 {
			zeroLastSector(t, g.Dirs[i])
		}
	})
	wantWhole(t, g)
}

func TestFourSignersOutliveTheLossOfTheirTablesAndLastBatches(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	restartAll(t, g, func(i int) {
		if i >= 4 {
			return
		}
		zeroLastSector(t, g.Dirs[i])
		tables, err := filepath.Glob(filepath.Join(g.Dirs[i], "current", "state", "*.sst"))
		check(t, err)
		for _, table := range tables {
			check(t, os.Truncate(table, 10))
		}
	})
	g.Await("all are ready", everyone, func(h signer.Health) bool { return h.Ready })
}

// loseMarks takes the marks of both logs from four signers, after some other harm.
func loseMarks(t *testing.T, harm func(g *signertest.Group, member int)) *signertest.Group {
	g := signertest.Start(t)
	g.Pay("first")
	restartAll(t, g, func(i int) {
		if i >= 4 {
			return
		}
		harm(g, i)
		for _, log := range []string{"blocks", "history"} {
			check(t, os.Remove(logOf(g, i, log, "SYNCED")))
		}
	})
	return g
}

func wantWitnessesThatPay(g *signertest.Group) {
	g.Await("all are witnesses", everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
	g.Pay("afterwards")
}

func TestFourSignersOutliveTheLossOfTheirLogsMark(t *testing.T) {
	for name, harm := range map[string]func(*signertest.Group, int){
		"alone":               func(*signertest.Group, int) {},
		"and the last record": func(g *signertest.Group, i int) { flipInRecord(t, g, i, "blocks", 0, 40) },
		"and a record":        func(g *signertest.Group, i int) { flipInRecord(t, g, i, "blocks", 3, 40) },
	} {
		t.Run(name, func(t *testing.T) {
			wantWitnessesThatPay(loseMarks(t, harm))
		})
	}
}

// Nothing tells how far these logs went, so too few signers are intact.
func TestAGroupThatLostFourLogsMarkAndEndWaitsAndCanBeSalvaged(t *testing.T) {
	g := loseMarks(t, func(g *signertest.Group, i int) {
		path := logOf(g, i, "blocks", "0000000001.segment")
		content, err := os.ReadFile(path)
		check(t, err)
		clear(content[len(bytes.TrimRight(content, "\x00"))-100:])
		check(t, os.WriteFile(path, content, 0o600))
	})
	g.Await("all say that witnesses are lacking", everyone, stalled(replica.Recovering, "of the 4 witnesses needed"))
	for i := range signertest.Size {
		check(t, g.Signer(i).Stop())
		check(t, signer.ReadRemains(signer.Config{Dir: g.Dirs[i], Committee: g.Committee, Keys: g.Keys[i]}, func(r treasury.Remains) error {
			first, err := r.Request(1)
			if first.ID != "first" {
				t.Errorf("the folder of signer %d has lost the request", i)
			}
			return err
		}))
	}
}
