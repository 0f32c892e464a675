package bitcoin

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/local"
	"quorate/internal/lab/regtest"
)

// A shop is a back end behind a gateway that posts webhooks about unconfirmed deposits too.
type shop struct {
	*world
	gateway *local.Process
	listen  string

	mu    sync.Mutex
	heard map[string][]string // by txid: each webhook's type, and its confirmations
}

func (w *world) openShop() *shop {
	s := &shop{world: w, heard: map[string][]string{}}
	hook := httptest.NewServer(s)
	port, claim, err := local.ClaimPort()
	w.must(err)
	s.listen = fmt.Sprint("127.0.0.1:", port)
	s.gateway = local.NewProcess("gateway", filepath.Join(w.Dir, "gateway.log"), w.Program, "gateway", "--dir", w.Dir, "--listen", s.listen,
		"--webhook", hook.URL, "--webhook-unconfirmed")
	w.Cleanup(func() { _, _ = s.gateway.Kill(), claim.Close(); hook.Close() })
	w.must(s.gateway.Restart())
	w.must(regtest.Await(w.ctx, func() error { _, err := s.call(http.MethodGet, "live", ""); return err }))
	return s
}

func (s *shop) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var m struct {
		Type string
		Data client.UnconfirmedDeposit
	}
	if json.NewDecoder(r.Body).Decode(&m) == nil { // the gateway may have been killed
		s.mu.Lock()
		defer s.mu.Unlock()
		s.heard[m.Data.TxID] = append(s.heard[m.Data.TxID], fmt.Sprint(m.Type, " ", m.Data.Confirmations))
	}
}

func (s *shop) story(tx *wire.MsgTx) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.heard[tx.TxID()])
}

// hears returns once a webhook is the latest about a transaction.
func (s *shop) hears(tx *wire.MsgTx, want string) {
	s.Helper()
	s.must(regtest.Await(s.ctx, func() error {
		if story := s.story(tx); len(story) == 0 || story[len(story)-1] != want {
			return fmt.Errorf("the shop has heard %q, and waits for %q", story, want)
		}
		return nil
	}))
}

func (s *shop) call(method, path, body string) (string, error) {
	token, err := os.ReadFile(filepath.Join(s.Dir, "gateway", "token"))
	if err != nil {
		return "", err
	}
	r, err := http.NewRequestWithContext(s.ctx, method, "http://"+s.listen+"/v1/"+path, strings.NewReader(body))
	s.must(err)
	r.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	answer, err := http.DefaultClient.Do(r)
	if err != nil {
		return "", err
	}
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(answer.Body)
	return string(text), err
}

func (s *shop) get(path string) string {
	text, err := s.call(http.MethodGet, path, "")
	s.must(err)
	return text
}

// prints returns once a command's output has the words.
func (w *world) prints(words string, args ...string) {
	w.Helper()
	w.must(regtest.Await(w.ctx, func() error {
		if out, err := w.Run(w.ctx, args...); !strings.Contains(out, words) {
			return fmt.Errorf("quorate %v gave %v, without %q:\n%s", args, err, words, out)
		}
		return nil
	}))
}

func TestADepositIsSeenOnItsWayThroughAReplacementAndAReorganisation(t *testing.T) {
	w := start(t)
	s := w.openShop()
	replaced, err := w.chain.Pay(w.ctx, wire.NewTxOut(coin, w.Script(0, 42)))
	w.must(err)
	w.prints("(index 42): in the mempool", "unconfirmed")
	s.hears(replaced, "unconfirmed.seen 0")

	kept, err := w.chain.Replace(w.ctx, replaced, wire.NewTxOut(2*coin, w.Script(0, 43)))
	w.must(err)
	w.prints("(index 42): dropped", "unconfirmed")
	s.hears(replaced, "unconfirmed.dropped 0")
	w.mine(depth - 1)
	w.prints("(index 43): 2 of 3 confirmations", "unconfirmed")
	s.hears(kept, "unconfirmed.seen 2")

	w.must(w.chain.Reorganise(w.ctx, depth-1))
	w.prints("(index 43): in the mempool", "unconfirmed")
	s.hears(kept, "unconfirmed.seen 0")
	w.must(w.has(func(b client.Balance) bool { return b.Balance == 10*coin }))

	w.must(s.gateway.Kill())
	before := len(s.story(kept))
	w.mine(depth)
	w.must(w.AwaitBalance(w.ctx, 12*coin))
	require.NotContains(t, w.run("unconfirmed"), kept.TxID())
	w.must(s.gateway.Restart())
	s.hears(kept, "deposit.confirmed 0")

	w.forgeDeposit(w.miner)
	undone := w.blocks()[w.tip().Height-1].Transactions[1]
	s.hears(undone, "unconfirmed.seen 1")
	w.must(w.chain.Reorganise(w.ctx, 1))
	w.prints("(index 0): dropped", "unconfirmed")
	s.hears(undone, "unconfirmed.dropped 0")
	require.NotContains(t, s.story(kept)[before:], "unconfirmed.dropped 0", "it was credited while the gateway was down")
	w.must(w.has(func(b client.Balance) bool { return b.Balance == 12*coin }))
}

func TestAPaymentShowsItsConfirmationsThroughAReorganisation(t *testing.T) {
	w := start(t)
	s := w.openShop()
	paid := w.submit("a")
	id := paid[0].ID
	require.NotContains(t, w.run("status", id), "confirmations")
	w.mine(depth - 1)
	w.prints("2 of 3 confirmations", "status", id)
	require.Contains(t, s.get("status?confirmations=true&id="+id), `"confirmations":2`)
	require.NotContains(t, s.get("status?id="+id), "confirmations")
	require.NotContains(t, w.run("unconfirmed"), "incoming", "change is no deposit")

	w.must(w.chain.Reorganise(w.ctx, depth-1))
	w.must(w.miner.AwaitMempool(w.ctx, paid))
	w.mine(1)
	w.prints("1 of 3 confirmations", "status", id)
	w.mine(depth)
	w.reach("a", client.Confirmed)
	require.NotContains(t, w.run("status", id), "confirmations")
}

func TestAPaymentBetweenTreasuriesIsOnItsWayToTheOneThatGetsIt(t *testing.T) {
	w := start(t)
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&w.Charter.Policy})})
	w.deposit(wire.NewTxOut(coin, w.Script(1, 1)))
	w.prints("balance    10000000 ", "balance", "--treasury", "main.1")
	w.run("withdraw", "--id", "over", "--amount", "5000", "--to", strings.TrimSpace(w.run("address", "7", "--treasury", "main.1")))
	w.prints("in treasury 1, 5000 satoshis", "unconfirmed", "--treasury", "main.all")
	require.NotContains(t, w.run("unconfirmed"), "incoming")
}
