package bitcoin

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/lab/knownbug"
	"quorate/internal/lab/regtest"
)

// succeed founds a successor from the group's handover, and goes on with that.
func (w *world) succeed(name string) *regtest.Group {
	w.Group = w.found(regtest.Options{Name: name, Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover"), Requester: w.Requester})
	return w.Group
}

func TestAMovePassesOverASuccessorThatWasClosed(t *testing.T) {
	w := start(t)
	first := w.Group
	w.kill()
	w.run(w.salvaging()...)
	w.check()
	second := w.succeed("second")
	w.vote("succession", "close")
	w.as(0, "succession", "export", "handover")
	third := w.succeed("third")

	w.Group = first
	w.must(w.List(second, third))
	w.moveTo(third)
	out := w.run("succession", "check", "--config", w.File(0, "signer.toml"), "--successor", filepath.Join(third.Dir, "charter.toml"), "handover")
	if !strings.Contains(out, "unspent   0 ") {
		t.Error(out)
	}
}

func TestAPaymentThatIsMinedAfterASecondSalvageCanBeAssigned(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the checks list no late payment")
	w, asked := startOn(t, [7]int{}), regtest.Withdrawals("late", 1)
	first, payment := w.Group, w.signUnseen(asked)
	w.record(0, asked[0])
	w.run(w.salvaging("--requests", "exchange=sent-0.csv")...)
	w.checkUnpaid()
	second := w.succeed("second")
	w.must(w.List(first))
	w.stop()
	w.run(w.salvaging()...)
	w.checkUnpaid()
	third := w.succeed("third")
	w.must(third.List(first, second))
	_, err := w.miner.Forge(w.ctx, w.tip(), wire.NewTxOut(0, nil), payment)
	w.must(err)
	w.mine(depth)

	for _, w.Group = range []*regtest.Group{first, second} {
		w.checkUnpaid("--successor", filepath.Join(third.Dir, "charter.toml"))
	}
	w.Group = third
	w.vote("succession", "assign", "--treasury", "third", "--checks", filepath.Dir(first.Dir))
}
