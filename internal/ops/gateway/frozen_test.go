package gateway

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func (w *world) screen(treasury uint32) {
	p := w.group.Charter().Policy
	p.ScreenDeposits, p.Approvers = true, []charter.Approver{{Name: "desk", Key: desk.Public().(ed25519.PublicKey)}}
	p.Addresses = 5
	w.adopt(treasury, &p)
}

func TestAnAnnouncedDepositThatIsFrozenIsNotCalledDropped(t *testing.T) {
	w := newWorld(t)
	w.screen(0)
	p := w.previewer()
	frozen, lost := w.arrival(0, 101, 5), w.arrival(0, 102, 0)
	balance, err := w.client(0).Balance(t.Context())
	w.must(err)
	frozen.TxID = bitcoin.TxID{7: byte(balance.Position + 1)} // as the stand-in names its next deposit
	w.nodesHave(lost, frozen)
	require.Len(t, p.round(false), 2)
	w.group.Deposit(1, 101)
	w.nodesHave()
	require.Empty(t, p.round(true))
	require.Equal(t, []string{"unconfirmed.dropped 102:0", "unconfirmed.frozen 101:5"}, p.round(false))
	require.Empty(t, p.round(false))
}

// screener is a back end that takes webhooks about frozen deposits, but for those with one amount.
type screener struct {
	*world
	mu      sync.Mutex
	refused int64
	heard   []string
}

func (s *screener) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	s.conform(spec().Components.Schemas["FrozenWebhook"], body)
	var m struct {
		ID   string                 `json:"id"`
		Data client.ScreenedDeposit `json:"data"`
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if json.Unmarshal(body, &m) != nil || m.ID != r.Header.Get("Webhook-Id") || m.Data.ScreenedAmount == s.refused {
		rw.WriteHeader(http.StatusBadRequest)
		return
	}
	s.heard = append(s.heard, fmt.Sprint(m.Data.Treasury, ":", m.Data.ScreenedAmount))
}

func (s *screener) pass(h *FrozenHerald, refused int64) []string {
	s.mu.Lock()
	s.refused, s.heard = refused, nil
	s.mu.Unlock()
	err := h.pass(s.Context())
	require.Equal(s.T, refused != 0, err != nil, err)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard
}

func TestEachDepositThatIsStillFrozenIsPostedOnceItsTreasurysEarlierOnesAre(t *testing.T) {
	w := newWorld(t)
	w.screen(0)
	w.screen(1)
	s, state, c := &screener{world: w}, openState(t), w.client(client.All)
	server := httptest.NewServer(s)
	defer server.Close()
	start := func() *FrozenHerald {
		cursor, err := state.Cursor(c, 0)
		w.must(err)
		h, err := NewFrozenHerald(state, &Webhook{Client: c, Endpoint: NewEndpoint(server.URL, nil), Cursor: cursor, Log: slog.New(slog.DiscardHandler)})
		w.must(err)
		return h
	}
	h := start()
	require.Empty(t, s.pass(h, 0))
	for amount := range bitcoin.Amount(4) {
		w.group.DepositTo(0, 0, 1, 7000+amount)
	}
	w.group.DepositTo(1, 0, 1, 8000)
	require.Equal(t, []string{"0:7000", "1:8000"}, s.pass(h, 7001))

	w.key = desk
	approver := w.client(0)
	listed, err := approver.Screened(t.Context(), 2, 1)
	w.must(err)
	_, err = approver.Release(t.Context(), listed.Screened[0].Coin)
	w.must(err)
	h = start()
	require.Equal(t, []string{"0:7001", "0:7003"}, s.pass(h, 0))
	w.group.DepositTo(1, 0, 1, 8001)
	require.Equal(t, []string{"1:8001"}, s.pass(h, 0))
	require.Empty(t, s.pass(start(), 0))

	unsent := listed.Screened[0]
	unsent.Status, unsent.Coin = wire.Returning, strings.Repeat("a", 64)+":0"
	sent := unsent
	sent.Coin, sent.ReturnTxID = strings.Repeat("b", 64)+":0", strings.Repeat("c", 64)
	w.must(h.tell(t.Context(), unsent))
	w.must(h.tell(t.Context(), sent))
	s.mu.Lock()
	defer s.mu.Unlock()
	require.Equal(t, []string{"0:7002"}, s.heard, "a return that has no transaction may yet be given up")
}
