package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

func TestTheLedgerCommandsFindWhatVotesAdded(t *testing.T) {
	w := start(t)
	w.watch(0, 60_000)
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&w.Charter.Policy})})
	w.deposit(wire.NewTxOut(coin, w.Script(0, 9000)), wire.NewTxOut(coin, w.Script(0, 17_000)), wire.NewTxOut(coin, w.Script(0, 60_000)), wire.NewTxOut(coin, w.Script(1, 50)), wire.NewTxOut(coin, w.Script(1, 500)))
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
		{"deposits --treasury main.all", "address 500 of treasury 1"},
		{"transaction --treasury main.1 " + txid, "from    treasury 1"},
	} {
		if out := w.run(ledger(asked[0])...); !strings.Contains(out, asked[1]) {
			t.Errorf("%s lacks %q:\n%s", asked[0], asked[1], out)
		}
	}
}

func TestACursorOfTheLedgersDepositsSkipsNoneOnceItsCacheIsRebuilt(t *testing.T) {
	w := start(t)
	deposits := func(args ...string) []string {
		return append([]string{"ledger", "deposits", "--node", w.File(0, "signer.toml")}, args...)
	}
	w.deposit(wire.NewTxOut(coin, w.Script(0, 41)), wire.NewTxOut(coin, w.Script(1, 1)))
	w.run(deposits()...)
	w.run(deposits("--treasury", "main.1")...) // which puts an entry in this cache that a new one lacks
	w.deposit(wire.NewTxOut(coin, w.Script(0, 42)))
	cursor := regexp.MustCompile(`position (\d+):.* address 42 `).FindStringSubmatch(w.run(deposits()...))[1]
	w.deposit(wire.NewTxOut(coin, w.Script(0, 43)))
	if out := w.run(deposits("--after", cursor)...); !strings.Contains(out, "at address 43 ") || strings.Contains(out, "at address 42 ") {
		t.Errorf("after %s it lists:\n%s", cursor, out)
	}
	w.must(os.RemoveAll(filepath.Join(w.Dir, ".cache")))
	w.refuses("list from 0", deposits("--after", cursor)...)
}

func TestAnAuditKnowsTheAddressesThatCameWhileItWaited(t *testing.T) {
	w := start(t)
	w.must(w.chain.Isolate(w.ctx, w.chain.Nodes[2]))
	w.pay("a")
	cache := filepath.Join(w.Dir, ".cache")
	w.must(os.RemoveAll(cache))
	verdict := make(chan error, 1)
	go func(g *regtest.Group) {
		out, err := g.Run(w.ctx, "audit", "--timeout", "5m", "--treasury", "main.all", "--key", g.File(6, "signer.key"), "--node", g.File(6, "signer.toml"))
		if err != nil {
			err = fmt.Errorf("%w: %s", err, out)
		}
		verdict <- err
	}(w.Group)
	for _, err := os.Stat(cache); err != nil && len(verdict) == 0; _, err = os.Stat(cache) { // until its scan begins
		time.Sleep(10 * time.Millisecond)
	}
	w.fundSecond()
	w.pay("b")
	w.must(w.chain.Join(w.ctx, w.chain.Nodes[2]))
	w.must(<-verdict)
}
