package bitcoin

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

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
