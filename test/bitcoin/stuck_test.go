package bitcoin

import (
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/lab/knownbug"
	"quorate/internal/lab/regtest"
)

// stuckSalvage is a group of two treasuries that died with a payment in the mempool, and its successor. No block has that payment.
type stuckSalvage struct {
	*world
	old, successor *regtest.Group
	asked          []client.Withdrawal
}

func salvageBesideAStuckPayment(t *testing.T) stuckSalvage {
	t.Parallel()
	w, asked := startOn(t, [7]int{}), regtest.Withdrawals("stuck", 1)
	old := w.Group
	w.fundSecond()
	for _, signer := range w.Signers[5:] { // so that each folder that is checked has the template
		w.must(signer.Kill())
	}
	results, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	w.must(w.miner.AwaitMempool(w.ctx, results))
	w.stop()
	w.record(1, asked[0])
	records := []string{"--requests", "1/exchange=sent-1.csv"}
	w.refuses("give --stuck", w.salvagingUncounted(records...)...)
	w.run(w.salvagingUncounted(append(records, "--stuck")...)...)
	w.checkUnpaid("--stuck")
	s := stuckSalvage{w, old, w.succeed("successor"), asked}
	w.must(w.List(old))
	s.wantNoResume("unconfirmed")
	return s
}

func (s stuckSalvage) resume() []string {
	s.Group = s.successor
	return []string{"resume", "--treasury", "successor", "--checks", s.old.Dir}
}

func (s stuckSalvage) wantNoResume(words string) {
	s.Helper()
	s.refuses(words, append(s.resume(), "--key", s.successor.File(0, "signer.key"), "--node", s.successor.File(0, "signer.toml"))...)
}

func (s stuckSalvage) moveAt(rate string) {
	s.Group = s.old
	for operator := range 5 {
		s.run("succession", "move", "--stuck", "--config", s.File(operator, "signer.toml"), "--fee-rate", rate, filepath.Join(s.successor.Dir, "charter.toml"), "move-"+rate)
	}
}

func TestAMoveReplacesAStuckPaymentAndThenAStuckMove(t *testing.T) {
	s := salvageBesideAStuckPayment(t)
	s.moveAt("10")
	_, err := s.miner.Forge(s.ctx, s.tip(), wire.NewTxOut(0, nil))
	s.must(err)
	s.wantNoResume("unconfirmed")
	s.moveAt("50")
	s.mine(depth)
	s.vote(s.resume()...)
	s.useSecond()
	if r, err := s.Client.Withdraw(s.ctx, s.asked[0], client.Received); r.Status != client.Received {
		t.Errorf("the replaced payment's id is %v: %v", r.Status, err)
	}
	s.pay("b")
}

func TestAStuckPaymentThatIsMinedAfterAllIsLate(t *testing.T) {
	s := salvageBesideAStuckPayment(t)
	s.mine(depth)
	s.wantNoResume("check again")
	s.Group = s.old
	s.checkUnpaid("--successor", filepath.Join(s.successor.Dir, "charter.toml"))
	s.moveTo(s.successor)
	s.wantNoResume("1 late payments")
	s.vote("succession", "assign", "--treasury", "successor.1", "--checks", s.old.Dir)
	s.vote(s.resume()...)
	s.useSecond()
	results, err := s.Withdraw(s.ctx, s.asked, client.Confirmed)
	s.must(err)
	s.must(s.miner.CheckPaidOnce(s.ctx, results))
}

func TestNoSalvagePassesOverAStuckPaymentOfAnUnknownID(t *testing.T) {
	t.Parallel()
	w := startOn(t, [7]int{})
	w.must(w.Signers[6].Kill()) // so its folder lags, and each of the first five has the templates
	w.must(w.Signers[5].Kill())
	w.submit("unrecorded")
	w.stop()
	w.refuses("has no request for the unconfirmed payment", w.salvaging("--stuck", "--without-data")...)
	w.run(w.salvaging("--stuck")...)
	w.refuses("has no request for the unconfirmed payment", "succession", "check", "--stuck", "--config", w.File(6, "signer.toml"), "handover")
	w.checkUnpaid("--stuck")
}

func TestAStuckMoveOfDustHoldsUpNoResume(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the predecessor has 1 unconfirmed")
	w := startOn(t, [7]int{})
	old := w.Group
	w.stop()
	w.run(w.salvaging()...)
	w.checkUnpaid()
	s := stuckSalvage{world: w, old: old, successor: w.succeed("successor")}
	w.must(w.List(old))
	s.moveAt("2")
	w.deposit(wire.NewTxOut(900, old.Script(0, 0)))
	s.moveAt("1")
	s.vote(s.resume()...)
}
