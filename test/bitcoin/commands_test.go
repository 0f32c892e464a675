package bitcoin

import (
	"os"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/identity/charter"
)

func TestTheLedgerCommandsFindWhatVotesAdded(t *testing.T) {
	w := start(t)
	w.watch(0, 60_000)
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&w.Charter.Policy})})
	w.deposit(wire.NewTxOut(coin, w.Script(0, 9000)), wire.NewTxOut(coin, w.Script(0, 17_000)), wire.NewTxOut(coin, w.Script(0, 60_000)), wire.NewTxOut(coin, w.Script(1, 50)))
	w.useSecond()
	w.must(w.AwaitBalance(w.ctx, coin))
	w.pay("a")
	txid := w.reach("a", client.Confirmed)[0].TxID
	ledger := func(args string) []string {
		return append(strings.Fields("ledger "+args), "--node", w.File(0, "signer.toml"))
	}
	w.refuses("not searched", ledger("transaction "+txid)...)
	for _, asked := range [][2]string{
		{"deposits", "address 17000 of treasury 0"},
		{"deposits", "Searched treasury 0 up to address 28000"},
		{"deposits --addresses 60000", "address 60000 of treasury 0"},
		{"deposits --treasury main.all", "address 50 of treasury 1"},
		{"transaction --treasury main.1 " + txid, "from    treasury 1"},
	} {
		if out := w.run(ledger(asked[0])...); !strings.Contains(out, asked[1]) {
			t.Errorf("%s lacks %q:\n%s", asked[0], asked[1], out)
		}
	}
}

func TestInitRefusesASecondCharterOnTheSameKeys(t *testing.T) {
	w := start(t)
	w.stop()
	draft := *w.Charter
	draft.Policy.Addresses++
	second, err := charter.New(draft)
	w.must(err)
	w.must(os.Remove(w.File(0, "../charter.toml")))
	w.must(second.Save(w.File(0, "../charter.toml")))
	for range 2 { // a refusal leaves the mark as it was
		w.must(os.RemoveAll(w.File(0, "data")))
		w.refuses("needs new keys", "init", "--config", w.File(0, "signer.toml"))
	}
	w.run("init", "--config", w.File(0, "signer.toml"), "--other-group-ended")
	w.must(os.RemoveAll(w.File(0, "data")))
	w.run("init", "--config", w.File(0, "signer.toml"))
}
