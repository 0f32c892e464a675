package bitcoin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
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
	w.must(w.List(first))
	closing := []string{"succession", "close", "--treasury", "second", "--checks", first.Dir}
	w.refuses("no confirmed move", append(closing, "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml"))...)
	w.Group = first
	w.moveTo(second)
	w.must(os.Remove(filepath.Join(first.Dir, "move")))
	w.deposit(wire.NewTxOut(coin, first.Script(0, 7)))
	w.Group = second
	w.vote(closing...)
	w.as(0, "succession", "export", "--treasury", "second", "handover")
	third := w.succeed("third")

	w.Group = first
	w.must(w.List(second, third))
	w.moveTo(third)
	out := w.run("succession", "check", "--config", w.File(0, "signer.toml"), "--successor", filepath.Join(third.Dir, "charter.toml"), "handover")
	if !strings.Contains(out, "unspent   0 ") {
		t.Error(out)
	}
}

func TestTheChecksConfirmAPaymentThatIsMinedAfterASecondSalvage(t *testing.T) {
	t.Parallel()
	w, asked := startOn(t, [7]int{}), regtest.Withdrawals("late", 1)
	first := w.Group
	w.fundSecond()
	payment := w.signUnseen(asked)
	w.record(1, asked[0])
	w.run(w.salvagingUncounted("--requests", "1/exchange=sent-1.csv")...)
	w.checkUnpaid()
	second := w.succeed("second")
	w.must(w.List(first))
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))
	w.must(w.AwaitBalance(w.ctx, coin))
	w.stop()
	w.run(w.salvagingUncounted("--requests", "all/exchange=sent.csv")...)
	w.checkUnpaid()
	third := w.succeed("third")
	w.must(third.List(first, second))
	_, err := w.miner.Forge(w.ctx, w.tip(), wire.NewTxOut(0, nil), payment)
	w.must(err)
	w.mine(depth)

	w.Group = first
	w.checkUnpaid("--successor", filepath.Join(second.Dir, "charter.toml"))
	w.must(w.List(second, third))
	w.checkUnpaid("--successor", filepath.Join(third.Dir, "charter.toml"))
	w.Group = second
	w.checkUnpaid("--successor", filepath.Join(third.Dir, "charter.toml"))
	w.Group = third
	w.vote("succession", "assign", "--treasury", "third.1", "--checks", filepath.Dir(first.Dir))
	w.useSecond()
	results, err := w.Withdraw(w.ctx, asked, client.Confirmed)
	w.must(err)
	w.must(w.miner.CheckPaidOnce(w.ctx, results))
}
