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
	"quorate/internal/lab/knownbug"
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

// replaceCharter gives the signers another one on the same keys.
func (w *world) replaceCharter() {
	draft := *w.Charter
	draft.Policy.Addresses++
	second, err := charter.New(draft)
	w.must(err)
	w.must(os.Remove(w.File(0, "../charter.toml")))
	w.must(second.Save(w.File(0, "../charter.toml")))
}

func TestInitRefusesASecondCharterOnTheSameKeys(t *testing.T) {
	w := start(t)
	w.Group = w.found(regtest.Options{Name: "new", Nodes: w.Nodes})
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))
	w.stop()
	w.replaceCharter()
	for range 2 { // a refusal leaves the mark as it was
		w.must(os.RemoveAll(w.File(0, "data")))
		w.refuses("needs new keys", "init", "--config", w.File(0, "signer.toml"))
	}
	w.run("init", "--config", w.File(0, "signer.toml"), "--other-group-ended")
	w.must(os.RemoveAll(w.File(0, "data")))
	w.run("init", "--config", w.File(0, "signer.toml"))
}

func TestInitLeavesNoDepositOfTheReplacedCharterBehind(t *testing.T) {
	w := start(t)
	w.stop()
	w.replaceCharter()
	for range 2 { // a refusal leaves the mark as it was
		w.must(os.RemoveAll(w.File(0, "data")))
		w.refuses("satoshis at its deposit addresses", "init", "--config", w.File(0, "signer.toml"), "--other-group-ended")
	}
}

// wantNoFoundingOver pays one address of a new group, and wants its founding anew refused.
func wantNoFoundingOver(t *testing.T, treasury, index uint32) {
	w := start(t)
	w.stop()
	w.Group = w.found(regtest.Options{Name: "new", Nodes: w.Nodes})
	w.deposit(wire.NewTxOut(coin, w.Script(treasury, index)))
	w.stop()
	w.replaceCharter()
	w.must(os.RemoveAll(w.File(0, "data")))
	w.refuses("satoshis at its deposit addresses", "init", "--config", w.File(0, "signer.toml"), "--other-group-ended")
}

func TestInitLeavesNoDepositOfAFurtherTreasuryBehind(t *testing.T) { wantNoFoundingOver(t, 1, 9000) }

func TestInitLeavesNoDepositAtAHighIndexBehind(t *testing.T) {
	knownbug.Expect(t, "gave <nil>, without")
	wantNoFoundingOver(t, 0, 500_000)
}

// replaceUnmarked leaves no mark of the holder, as release 0.5.0 didn't. It returns the earlier charter's file.
func (w *world) replaceUnmarked() string {
	earlier := w.File(0, "earlier.toml")
	w.must(w.Charter.Save(earlier))
	w.stop()
	w.replaceCharter()
	marks, _ := filepath.Glob(w.File(0, "*HOLDER-*"))
	for _, path := range append(marks, w.File(0, "data")) {
		w.must(os.RemoveAll(path))
	}
	return earlier
}

func TestInitLeavesNoDepositBehindWithoutAHoldersMark(t *testing.T) {
	w := start(t)
	anew := func(flags ...string) []string {
		return append([]string{"init", "--config", w.File(0, "signer.toml"), "--other-group-ended"}, flags...)
	}
	funded := w.replaceUnmarked()
	w.refuses("Give its file with --earlier-charter", anew()...)
	w.refuses("is not an earlier charter", anew("--earlier-charter", w.File(0, "../charter.toml"))...)
	w.refuses("satoshis at its deposit addresses", anew("--earlier-charter", funded)...)

	w.Group = w.found(regtest.Options{Name: "new", Nodes: w.Nodes})
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))
	atHome := w.replaceUnmarked()
	w.refuses("is not an earlier charter", anew("--earlier-charter", funded)...)
	w.run(anew("--earlier-charter", atHome)...)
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
