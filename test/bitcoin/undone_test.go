package bitcoin

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

// The deposit and the payment from it stay valid, so the id must not pass for unpaid.
func TestASalvageWaitsForADepositThatAReorganisationUndid(t *testing.T) {
	w := start(t)
	deposit, err := w.chain.Pay(w.ctx, wire.NewTxOut(100*coin, w.Script(0, 50)))
	w.must(err)
	w.mine(depth)
	w.must(w.AwaitBalance(w.ctx, 110*coin))
	asked := regtest.Withdrawals("large", 1)
	asked[0].Amount = 50 * coin
	results, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	w.must(w.miner.AwaitMempool(w.ctx, results))
	w.awaitLevel()
	w.must(w.chain.Reorganise(w.ctx, depth))
	w.awaitStall(0, "halted")
	w.stop()

	w.refuses(deposit.TxHash().String(), w.salvaging()...)
	w.run(w.salvaging("--ledger-lost-history")...)
	w.refuses(deposit.TxHash().String(), "succession", "check", "--treasuries", "1", "--config", w.File(0, "signer.toml"), "handover")
	w.mine(depth)
	if out := w.run(w.salvaging()...); !strings.Contains(out, "1 confirmed, 0 refused, 0 unpaid") {
		t.Error(out)
	}
}

func TestNoFundsGoToASuccessorOnTheSimulatedLedger(t *testing.T) {
	w := start(t)
	w.vote("succession", "close")
	file := filepath.Join(w.Dir, "handover")
	w.as(0, "succession", "export", file)
	draft := *w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: file}).Charter
	draft.Chain = charter.Chain{}
	simulated, err := charter.New(draft)
	w.must(err)
	w.must(simulated.Save(filepath.Join(w.Dir, "simulated.toml")))
	w.refuses("--start-block", "succession", "sweep", "simulated.toml", "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml"))
	w.stop()
	w.refuses("--start-block", "succession", "move", "--config", w.File(0, "signer.toml"), "--fee-rate", "1", "simulated.toml", "move")
}
