package signer_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"quorate/client"
	"quorate/internal/api/apitest"
	"quorate/internal/order"
	"quorate/internal/request"
	"quorate/internal/signer"
	"quorate/internal/signer/signertest"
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
