package bitcoin

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

func TestTheChangeOfAnUnsearchedCoinIsListedAsNoDeposit(t *testing.T) {
	knownbug.Expect(t, "change is listed")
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
	}
}
