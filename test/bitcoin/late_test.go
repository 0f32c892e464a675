package bitcoin

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/lab/regtest"
)

// checkUnpaid has five operators sign for a handover, whether or not its unpaid ids can still be paid.
func (w *world) checkUnpaid(flags ...string) {
	for operator := range 5 {
		args := append([]string{"succession", "check", "--config", w.File(operator, "signer.toml"), "handover"}, flags...)
		if out, err := w.Run(w.ctx, args...); !strings.Contains(out, "signed    ") {
			w.Fatal(out, err)
		}
	}
}

// signUnseen returns a payment that the group has signed, and that no node has. It ends the group.
func (w *world) signUnseen(asked []client.Withdrawal) *wire.MsgTx {
	for _, node := range w.chain.Nodes[1:] {
		w.must(w.chain.Isolate(w.ctx, node))
	}
	results, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	w.must(w.miner.AwaitMempool(w.ctx, results))
	w.awaitLevel()
	w.stop()
	raw, tx := "", new(wire.MsgTx)
	w.must(w.miner.Call(w.ctx, &raw, "getrawtransaction", results[0].TxID))
	w.must(tx.Deserialize(hex.NewDecoder(strings.NewReader(raw))))
	blocks := w.blocks()
	w.must(w.miner.Kill())
	w.must(w.miner.Start(w.ctx))
	for _, block := range blocks[w.tip().Height:] { // that it had not stored yet
		w.must(w.miner.Submit(w.ctx, block))
	}
	return tx
}

// record writes a requester's records for a treasury.
func (w *world) record(treasury int, sent client.Withdrawal) {
	text := fmt.Sprintf("id,address,amount\n%s,%s,%d\n", sent.ID, sent.Address, sent.Amount)
	w.must(os.WriteFile(filepath.Join(w.Dir, fmt.Sprintf("sent-%d.csv", treasury)), []byte(text), 0o600))
}

func TestASalvageEndsThoughAPaymentIsLateAndDepositsGoOn(t *testing.T) {
	t.Parallel()
	w, asked := startOn(t, [7]int{}), regtest.Withdrawals("late", 1)
	old := w.Group
	w.fundSecond()
	payment := w.signUnseen(asked)
	w.record(1, asked[0])
	w.run(w.salvagingUncounted("--requests", "1/exchange=sent-1.csv")...)
	w.checkUnpaid()
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover"), Requester: w.Requester})
	w.must(successor.List(old))
	_, err := w.miner.Forge(w.ctx, w.tip(), wire.NewTxOut(0, nil), payment)
	w.must(err)
	w.mine(depth)

	founded := filepath.Join(successor.Dir, "charter.toml")
	w.checkUnpaid("--successor", founded)
	w.moveTo(successor)
	w.deposit(wire.NewTxOut(coin, w.Script(1, 7)))
	w.run("succession", "check", "--config", w.File(0, "signer.toml"), "--successor", founded, "handover")

	w.Group = successor
	resume := []string{"resume", "--treasury", "successor", "--checks", old.Dir}
	w.refuses("1 late payments of treasury 1", append(resume, "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml"))...)
	w.vote("succession", "assign", "--treasury", "successor.1", "--checks", old.Dir)
	w.vote(resume...)
	w.useSecond()
	w.pay("b")
	results, err := w.Withdraw(w.ctx, asked, client.Confirmed)
	w.must(err)
	w.must(w.miner.CheckPaidOnce(w.ctx, results))
}
