package gateway

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func (w *world) arrival(treasury uint32, amount bitcoin.Amount, confirmations int64) ledger.Arrival {
	return ledger.Arrival{
		Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{byte(amount)}}, Amount: amount, Confirmations: confirmations,
		Place: bitcoin.Place{Treasury: treasury}, Script: w.group.Charter().Wallet().Of(treasury, false).Script(),
	}
}

func (w *world) nodesHave(arrivals ...ledger.Arrival) {
	w.group.Node.Store(&ledger.Unburied{Arrivals: arrivals})
}

func amountsOf(now client.Unconfirmed) (all []string) {
	for _, d := range now.Deposits {
		all = append(all, fmt.Sprint(d.ExpectedAmount, ":", d.Confirmations))
	}
	return all
}

func TestTwoLiarsChangeNothingInWhatIsUnconfirmed(t *testing.T) {
	w := newWorld(t)
	w.nodesHave(w.arrival(0, 101, 2))
	g := w.start(0)
	w.down.Store(2) // so the liars are heard
	for _, lie := range [][2]string{
		{`"confirmations":2`, `"confirmations":5`}, {`"confirmations":2`, `"confirmations":0`}, {`"expected_amount":101`, `"expected_amount":999`},
		{`"confirmations":2`, `"confirmations":0,"dropped":true`}, {`"payments":[]`, `"omits_up_to":7,"payments":[{"txid":"a","confirmations":1}]`},
	} {
		w.lies.Store(&lie)
		w.lied.Store(0)
		now := get[client.Unconfirmed](g, "unconfirmed")
		require.Equal(t, []string{"101:2"}, amountsOf(now), lie)
		require.True(t, now.OmitsUpTo == 0 && len(now.Payments) == 0 && w.lied.Load() >= 2, lie)
	}
}

func TestAKeySeesWhatIsUnconfirmedOnlyInItsOwnTreasuries(t *testing.T) {
	w := newWorld(t)
	w.adopt(1, w.policy(nil))
	w.group.Node.Store(&ledger.Unburied{Arrivals: []ledger.Arrival{w.arrival(1, 102, 0), w.arrival(0, 101, 0)}, Spends: []ledger.MinedSpend{{Confirmations: 1}}})
	w.key = desk
	g := w.start(client.All)
	for _, path := range []string{"unconfirmed", "treasuries/1/unconfirmed"} {
		now := get[client.Unconfirmed](g, path)
		require.Equal(t, []string{"102:0"}, amountsOf(now))
		require.Empty(t, now.Payments)
	}
	_, err := w.client(0).Unconfirmed(t.Context())
	require.ErrorContains(t, err, string(client.CodeUnknownRequester))
}

// Such a node omits a deposit that it has buried, though the group has yet to credit it. That would pass for a drop.
func TestANodeThatIsAheadOfTheGroupListsNothing(t *testing.T) {
	w := newWorld(t)
	w.group.Node.Store(&ledger.Unburied{Position: 1})
	ask[wire.Failure](w.start(0), http.StatusServiceUnavailable, http.MethodGet, "unconfirmed?timeout_ms=1000", "")
}

// previewer is a back end that takes webhooks about unconfirmed deposits, and a gateway's part that the test steps.
type previewer struct {
	*world
	state *State
	url   string
	mu    sync.Mutex
	fails bool
	heard []string
}

func (w *world) previewer() *previewer {
	p := &previewer{world: w, state: openState(w.T)}
	s := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.conform(spec().Components.Schemas["UnconfirmedWebhook"], body)
		var n notice
		p.mu.Lock()
		defer p.mu.Unlock()
		if json.Unmarshal(body, &n) != nil || n.ID != r.Header.Get("Webhook-Id") || p.fails {
			rw.WriteHeader(http.StatusInternalServerError)
			return
		}
		p.heard = append(p.heard, fmt.Sprint(n.Type, " ", n.Data.ExpectedAmount, ":", n.Data.Confirmations))
	}))
	w.Cleanup(s.Close)
	p.url = s.URL
	return p
}

// round starts from the stored state, as a gateway does after a restart, and returns what the back end hears.
func (p *previewer) round(fails bool) []string {
	c := p.client(0)
	cursor, err := p.state.Cursor(c, 0)
	p.must(err)
	preview, err := NewPreview(p.state, &Webhook{Client: c, Endpoint: NewEndpoint(p.url, nil), Cursor: cursor, Log: slog.New(slog.DiscardHandler)})
	p.must(err)
	p.mu.Lock()
	p.fails, p.heard = fails, nil
	p.mu.Unlock()
	p.must(preview.poll(p.Context()))
	require.Equal(p.T, fails, preview.deliver(p.Context()) != nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.heard)
}

func TestEachAnnouncedDepositEndsAsCreditedOrAsDropped(t *testing.T) {
	w := newWorld(t)
	p := w.previewer()
	credited, lost, small := w.arrival(0, 101, 0), w.arrival(0, 102, 0), w.arrival(0, 50, 0)
	balance, err := w.client(0).Balance(t.Context())
	w.must(err)
	credited.TxID = bitcoin.TxID{7: byte(balance.Position + 1)} // as the stand-in names its next deposit
	w.nodesHave(lost, credited, small)
	require.Empty(t, p.round(true))
	require.ElementsMatch(t, []string{"unconfirmed.seen 101:0", "unconfirmed.seen 102:0", "unconfirmed.seen 50:0"}, p.round(false))
	require.Empty(t, p.round(false))

	lost.Confirmations = 1
	w.nodesHave(lost, credited, small)
	require.Equal(t, []string{"unconfirmed.seen 102:1"}, p.round(false))

	w.group.Deposit(1, 101)
	w.group.Node.Store(&ledger.Unburied{Omitted: 50}) // the signers were restarted, so none says that anything was dropped
	require.Empty(t, p.round(true))
	require.Equal(t, []string{"unconfirmed.dropped 102:0"}, p.round(false))

	w.nodesHave(lost)
	require.Equal(t, []string{"unconfirmed.dropped 50:0", "unconfirmed.seen 102:1"}, p.round(false))
}

// One after another, the reads of a thousand treasuries outlasted a poll's time, and it began again for ever.
func TestAPollReadsItsTreasuriesSideBySide(t *testing.T) {
	const treasuries = 5
	w := newWorld(t)
	w.group.Create(slices.Repeat([]*charter.Policy{&w.group.Charter().Policy}, treasuries)...)
	var arrivals []ledger.Arrival
	for n := range uint32(treasuries) {
		arrivals = append(arrivals, w.arrival(n, 101+bitcoin.Amount(n), 0))
	}
	w.nodesHave(arrivals...)
	c, state := w.client(client.All), openState(t)
	cursor, err := state.Cursor(c, 0)
	w.must(err)
	p, err := NewPreview(state, &Webhook{Client: c, Cursor: cursor})
	w.must(err)
	w.must(p.poll(t.Context()))

	var mu sync.Mutex
	asked, all := map[string]bool{}, make(chan struct{})
	w.before.Store(new(func(r *http.Request) { // no treasury's events come until all have been asked for
		if !strings.HasSuffix(r.URL.Path, "/events") {
			return
		}
		mu.Lock()
		if !asked[r.URL.Path] && len(asked) == treasuries-1 {
			close(all)
		}
		asked[r.URL.Path] = true
		mu.Unlock()
		select {
		case <-all:
		case <-r.Context().Done():
		}
	}))
	w.nodesHave()
	w.must(p.poll(t.Context()))
	require.Len(t, p.Deposits, treasuries)
	for _, f := range p.Deposits {
		require.Equal(t, typeDropped, f.Notice.Type)
	}
}
