package signer_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/client"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

func logOf(g *signertest.Group, member int, name ...string) string {
	return filepath.Join(g.Dirs[member], "current", filepath.Join(name...))
}

// flipInRecord flips a bit in a record of a short log, counting from the last as 0.
func flipInRecord(t *testing.T, g *signertest.Group, member int, log string, fromEnd, offset int) {
	const segmentHeader, recordHeader = 29, 16
	path := logOf(g, member, log, "0000000001.segment")
	content, err := os.ReadFile(path)
	check(t, err)
	var starts []int
	for at := segmentHeader; at < len(content)-recordHeader && binary.LittleEndian.Uint32(content[at+4:]) != 0; { // the end stamp has no length
		starts = append(starts, at)
		at += recordHeader + int(binary.LittleEndian.Uint32(content[at+4:])&^(1<<31))
	}
	content[starts[len(starts)-1-fromEnd]+offset] ^= 1
	check(t, os.WriteFile(path, content, 0o600))
}

func signedTwins(p signer.PeerHealth) bool { return p.Twins }

func TestAGroupOutlivesAFlippedBitInEachLogOfBlocks(t *testing.T) {
	g := signertest.Start(t)
	// History is not synced with each block. Without it, no signer can plan past its gap.
	noHistory := t.TempDir()
	restartAll(t, g, func(i int) {
		check(t, os.CopyFS(filepath.Join(noHistory, fmt.Sprint(i)), os.DirFS(logOf(g, i, "history"))))
	})
	salvaged := make([]int, signertest.Size)
	for _, c := range []struct {
		name    string
		victims int
		fromEnd func(member int) int
		offset  int
	}{
		{"early", 7, func(i int) int { return 2*i + 2 }, 40},
		{"late", 7, func(i int) int { return i }, 5}, // in the record's length
		{"last", 4, func(int) int { return 0 }, 40},
	} {
		for n := range 6 {
			g.Pay(fmt.Sprint(c.name, n))
		}
		restartAll(t, g, func(i int) {
			if i < c.victims {
				flipInRecord(t, g, i, "blocks", c.fromEnd(i), c.offset)
				salvaged[i]++
			}
			check(t, os.RemoveAll(logOf(g, i, "history")))
			check(t, os.CopyFS(logOf(g, i, "history"), os.DirFS(filepath.Join(noHistory, fmt.Sprint(i)))))
		})
		g.Await("all are witnesses after "+c.name, everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
		if again := g.Withdraw(c.name+"5", client.Confirmed); again.Status != client.Confirmed {
			t.Errorf("sent again: %+v", again)
		}
		for i := range signertest.Size {
			if h := g.Signer(i).Health(); slices.ContainsFunc(h.Peers, signedTwins) || g.Logged(i, "salvaged") != salvaged[i] || g.Logged(i, "setting the data aside") > 0 {
				t.Fatalf("after %s, signer %d is %+v", c.name, i, h)
			}
		}
	}
	g.Pay("afterwards")
}

// Each signer dies as soon as it has salvaged its log of blocks, which is damaged again before its next start.
func TestAGroupOutlivesDamageToLogsThatWereJustSalvaged(t *testing.T) {
	g := signertest.Start(t)
	for n := range 6 {
		g.Pay(fmt.Sprint("before", n))
	}
	parser := replica.NewParser(g.Committee)
	restartAll(t, g, func(i int) {
		flipInRecord(t, g, i, "blocks", 2*i+2, 40)
		_, err := store.Salvage(g.Dirs[i], store.Options{Genuine: parser.Genuine, Own: parser.BlocksOf(i)}, group.NeededHistory)
		check(t, err)
		flipInRecord(t, g, i, "blocks", i, 40)
	})
	g.Await("all are witnesses", everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
	g.Pay("afterwards")
}

// stopWithOnePeerLevel stops all once signer 1 has all that signer 0 has. Stopped in the middle of a round, signer 0
// could have a block that it never sent, and only a quorum could make up for its loss.
func stopWithOnePeerLevel(t *testing.T, g *signertest.Group) {
	g.Await("all are well", everyone, well)
	for i := 2; i < signertest.Size; i++ {
		check(t, g.Signer(i).Stop())
	}
	g.Await("the rounds have ended", order.Everyone(2), stalled(replica.NoQuorum, "nothing has been ordered"))
	latest := func(h signer.Health) uint64 { return h.Round - h.Peers[0].Lag }
	g.Await("signer 1 is level", order.Set(0).With(1), func(h signer.Health) bool {
		own := g.Signer(0).Health()
		return own.Syncs.Present == 0 && latest(h) == latest(own) && h.Epoch >= own.Epoch
	})
	check(t, g.Signer(0).Stop())
	check(t, g.Signer(1).Stop())
}

func TestASignerThatHasLostItsLastBlocksIsNoWitnessUntilItHasThem(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	stopWithOnePeerLevel(t, g)
	check(t, os.Truncate(logOf(g, 0, "blocks", "0000000001.segment"), 100))
	check(t, os.Truncate(logOf(g, 0, "blocks", "SYNCED"), 8<<10)) // the second copies
	for range 2 {                                                 // a restart changes nothing
		g.Run(0)
		g.Await("it has its state, and is no witness", order.Set(0).With(0), func(h signer.Health) bool { return h.Epoch > 0 && !h.Witness })
		check(t, g.Signer(0).Stop())
	}
	g.Run(0)
	g.Run(1)
	g.Await("one peer has made it a witness", order.Set(0).With(0), func(h signer.Health) bool { return h.Witness })
}

func TestAGroupOutlivesAFlippedBitInEachHistory(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	restartAll(t, g, func(i int) { flipInRecord(t, g, i, "history", 0, 40) })
	g.Await("all are witnesses", everyone, func(h signer.Health) bool { return h.Ready && h.Witness })
	for i := range signertest.Size {
		if g.Logged(i, "salvaged") != 1 {
			t.Errorf("signer %d salvaged nothing", i)
		}
	}
	g.Pay("afterwards")
}

// A signer that has replayed epochs has them only in its history.
func TestASignerThatHasLostReplayedEpochsIsNoWitnessUntilItHasThem(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	check(t, g.Signer(0).Stop())
	blocks := filepath.Join(t.TempDir(), "blocks")
	check(t, os.CopyFS(blocks, os.DirFS(logOf(g, 0, "blocks"))))
	g.Run(0)
	g.Pay("second")
	stopWithOnePeerLevel(t, g)
	check(t, os.RemoveAll(logOf(g, 0, "blocks")))
	check(t, os.CopyFS(logOf(g, 0, "blocks"), os.DirFS(blocks)))
	check(t, os.Truncate(logOf(g, 0, "history", "0000000001.segment"), 100))
	g.Run(0)
	g.Await("it has its state, and is no witness", order.Set(0).With(0), func(h signer.Health) bool { return h.Epoch > 0 && !h.Witness })
	g.Run(1)
	g.Await("one peer has made it a witness", order.Set(0).With(0), func(h signer.Health) bool { return h.Witness })
}

func TestTheRemainsOfAFolderAreReadPastABadBlock(t *testing.T) {
	g := signertest.Start(t)
	g.Pay("first")
	g.Await("all are well", everyone, well)
	g.Pay("second")
	check(t, g.Signer(0).Stop())
	flipInRecord(t, g, 0, "blocks", 0, 40)
	check(t, signer.ReadRemains(signer.Config{Dir: g.Dirs[0], Committee: g.Committee, Keys: g.Keys[0]}, func(r treasury.Remains) error {
		if r.Requests() == 0 {
			t.Error("it has no request")
		}
		return nil
	}))
}
