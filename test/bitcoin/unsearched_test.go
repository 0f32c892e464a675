package bitcoin

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

func TestTheChangeOfAnUnsearchedCoinIsListedAsNoDeposit(t *testing.T) {
	w := start(t)
	policy := w.Charter.Policy
	policy.Addresses = 20_000
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&policy})})
	w.deposit(wire.NewTxOut(coin, w.Script(1, 20_000)))
	w.useSecond()
	w.must(w.AwaitBalance(w.ctx, coin))
	w.pay("a")
	if out := w.run("ledger", "deposits", "--treasury", "main.all", "--node", w.File(0, "signer.toml")); strings.Contains(out, "address 0 of treasury 1") {
		t.Errorf("change is listed:\n%s", out)
	} else if !strings.Contains(out, "address 20000 of treasury 1") {
		t.Errorf("the coin that was spent is not:\n%s", out)
	}
}

func TestDustCannotWidenASearchWithoutEnd(t *testing.T) {
	w := start(t)
	var ladder []*wire.TxOut
	for k := 1; k <= 8; k++ {
		ladder = append(ladder, wire.NewTxOut(330, w.Script(0, 10_000*(1<<k-1))))
	}
	w.deposit(ladder...)
	list := []string{"ledger", "deposits", "--node", w.File(0, "signer.toml")}
	w.refuses("has reached its bound", list...)
	if out := w.run(append(list, "--addresses", "100")...); strings.Contains(out, "at address 2550000 ") || !strings.Contains(out, "at address 310000 ") {
		t.Errorf("it lists:\n%s", out)
	}
}

// spendByWallet confirms a coin at one of treasury 0's addresses, and has five keys spend it, with change.
func (w *world) spendByWallet(index uint32) {
	paid, err := w.chain.Pay(w.ctx, wire.NewTxOut(coin, w.Script(0, index)))
	w.must(err)
	spend := &bitcoin.Template{
		Inputs:  []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID(paid.TxHash())}, Amount: coin, Address: index}},
		Outputs: []bitcoin.Output{{Script: bitcoin.P2WSH(nil), Amount: coin / 2}, {Script: w.Script(0, 0), Amount: coin/2 - 5000}},
	}
	signatures := make([][]bitcoin.Signature, len(w.Keys))
	for i, k := range w.Keys[:5] {
		signatures[i] = w.Charter.Wallet().Sign(k.Wallet, spend)
	}
	w.must(w.miner.Call(w.ctx, nil, "sendrawtransaction", hex.EncodeToString(w.Charter.Wallet().Assemble(spend, signatures))))
	w.mine(depth)
}

func TestChangeIsListedAsNoDepositWhenTooFewAddressesAreGiven(t *testing.T) {
	w := start(t)
	w.stop()
	w.spendByWallet(5_000_000)
	w.refuses("whose change would pass for a deposit", "ledger", "deposits", "--addresses", "100", "--node", w.File(0, "signer.toml"))
}
