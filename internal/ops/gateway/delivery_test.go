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
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// postingAll starts a gateway that posts every kind of webhook. answer gets each one's type and data, and returns its status.
func (w *world) postingAll(treasury uint32, answer func(kind string, data map[string]any) int) (*running, *Webhook) {
	s := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		var m struct {
			Type string         `json:"type"`
			Data map[string]any `json:"data"`
		}
		if json.UnmarshalRead(r.Body, &m) == nil {
			rw.WriteHeader(answer(m.Type, m.Data))
		}
	}))
	w.Cleanup(s.Close)
	c, state := w.client(treasury), openState(w.T)
	now, err := c.Balance(w.Context())
	w.must(err)
	filter, err := ParseTypes(DefaultTypes)
	w.must(err)
	g := &Gateway{Client: c, Token: token}
	g.Webhook = &Webhook{Client: c, Filter: filter, Endpoint: NewEndpoint(s.URL, nil), Log: slog.New(slog.DiscardHandler), silence: time.Second}
	g.Webhook.Cursor, err = state.Cursor(c, now.Cursor)
	w.must(err)
	g.Preview, err = NewPreview(state, g.Webhook)
	w.must(err)
	g.Frozen, err = NewFrozenHerald(state, g.Webhook)
	w.must(err)
	return w.run(g), g.Webhook
}

// awaitHealth waits for 503 with a problem of a subject, or with none for 200.
func (g *running) awaitHealth(s subject) {
	g.eventually("health named "+string(s), func() bool {
		answer := g.open(http.MethodGet, "health", "")
		defer func() { _ = answer.Body.Close() }()
		text, _ := io.ReadAll(answer.Body)
		if s == "" {
			return answer.StatusCode == http.StatusOK
		}
		return answer.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(text), `"`+string(s)+": ")
	})
}

func TestEveryKindOfWebhookShowsInHealthAndIsCounted(t *testing.T) {
	for s, cause := range map[subject]func(*world){
		ofEvents:      func(w *world) { w.group.DepositTo(1, 0, 1, 7000) },
		ofFrozen:      func(w *world) { w.group.DepositTo(0, 0, 1, 7000) },
		ofUnconfirmed: func(w *world) { w.nodesHave(w.arrival(0, 101, 0)) },
	} {
		t.Run(string(s), func(t *testing.T) {
			w := newWorld(t)
			w.screen(0)
			w.nodesHave()
			var status atomic.Int64
			status.Store(http.StatusBadGateway)
			g, hook := w.postingAll(client.All, func(string, map[string]any) int { return int(status.Load()) })
			cause(w)
			g.awaitHealth(s)
			require.NotZero(t, hook.delivery.failed.Load())
			status.Store(http.StatusOK)
			g.awaitHealth("")
			require.EqualValues(t, 1, hook.delivery.taken.Load())
		})
	}
}

func TestAStreamThatMakesNoProgressShowsInHealth(t *testing.T) {
	w := newWorld(t)
	w.nodesHave()
	w.allLie.Store(true) // as signers of a later release might
	g, hook := w.postingAll(0, func(string, map[string]any) int { return http.StatusOK })
	w.lies.Store(&[2]string{`{"deposit":`, `{"unheard_of":`})
	w.group.Deposit(1, 7000)
	g.awaitHealth(ofStream)
	w.lies.Store(nil)
	g.awaitHealth("")
	w.eventually("the deposit was posted", func() bool { return hook.delivery.taken.Load() == 1 })
}

func TestNoNoticeFollowsItsDepositsCredit(t *testing.T) {
	const deposits = 3
	w := newWorld(t)
	w.screen(0)
	w.nodesHave()
	var mu sync.Mutex
	last, first, released := map[string]string{}, make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() {
		close(first)
		<-released
	})
	_, hook := w.postingAll(0, func(kind string, data map[string]any) int {
		coin := fmt.Sprint(data["txid"], ":", data["index"])
		if kind == typeScreenedFrozen {
			coin = data["coin"].(string)
			hold()
		}
		mu.Lock()
		defer mu.Unlock()
		last[coin] = kind
		return http.StatusOK
	})
	credits := func() (n int) {
		mu.Lock()
		defer mu.Unlock()
		for _, kind := range last {
			if kind == typeDeposit {
				n++
			}
		}
		return n
	}
	w.group.Deposit(deposits, 7000)
	<-first
	w.key = desk
	approver := w.client(0)
	frozen, err := approver.Screened(t.Context(), 0, deposits)
	w.must(err)
	for i := deposits - 1; i >= 0; i-- { // the one whose notice is open comes last
		_, err := approver.Release(t.Context(), frozen.Screened[i].Coin)
		w.must(err)
	}
	w.eventually("the others were credited", func() bool { return credits() >= deposits-1 })
	close(released)
	w.group.Deposit(1, 8000) // its notice follows theirs
	w.eventually("a later deposit was announced", func() bool { return hook.delivery.taken.Load() >= deposits+2 && credits() == deposits })
	w.eventually("that was the last", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(last) == deposits+1
	})
	require.Equal(t, deposits, credits())
}

func TestACreditWaitsOnlyForAnOpenPostAboutItsOwnDeposit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := feed{Webhook: &Webhook{}, news: make(chan struct{}, 1)}
		f.queues.reset(progress{}, 0)
		h := newHerald(f.Webhook, ofFrozen)
		ended, err := h.begin("a:0")
		require.NoError(t, err)
		for i, d := range []client.Deposit{{TxID: "b"}, {TxID: "a"}, {TxID: "later"}, {TxID: "another treasury's", Treasury: 1}} {
			e := client.NumberedEvent{Sequence: uint64(i + 1)}
			e.Deposit = &d
			f.queues.push(f.message(e))
		}
		turn := func() (sequences []uint64) {
			for _, e := range f.queues.turn(leastTurn) {
				sequences = append(sequences, e.Sequence)
			}
			return sequences
		}
		synctest.Wait()
		require.Equal(t, []uint64{1, 4}, turn())
		require.Empty(t, f.news)
		close(ended)
		synctest.Wait()
		require.Len(t, f.news, 1)
		require.Equal(t, []uint64{1, 2, 3, 4}, turn())

		require.ErrorIs(t, h.post(t.Context(), "b:0", "id", nil), errCredited)
		for i := range uint32(maxCredited) {
			h.yield(&client.Deposit{TxID: "c", Index: i})
		}
		require.ErrorIs(t, h.post(t.Context(), "b:0", "id", nil), errOutdated)
	})
}

func TestATreasuryThatListsTheKeyLaterHasItsFrozenDepositsPosted(t *testing.T) {
	w := newWorld(t)
	for treasury := range uint32(2) {
		w.screen(treasury)
		w.group.DepositTo(treasury, 0, 1, 7000+bitcoin.Amount(treasury))
	}
	w.key = chartertest.Key("later")
	list := func(treasury uint32) {
		p := w.group.Charter().Policy
		p.ScreenDeposits, p.Addresses, p.Approvers = true, 5, []charter.Approver{{Name: "later", Key: w.key.Public().(ed25519.PublicKey)}}
		w.adopt(treasury, &p)
	}
	list(0)
	s, state, c := &screener{world: w}, openState(t), w.client(client.All)
	server := httptest.NewServer(s)
	defer server.Close()
	cursor, err := state.Cursor(c, 0)
	w.must(err)
	h, err := NewFrozenHerald(state, &Webhook{Client: c, Endpoint: NewEndpoint(server.URL, nil), Cursor: cursor, Log: slog.New(slog.DiscardHandler)})
	w.must(err)
	require.Equal(t, []string{"0:7000"}, s.pass(h, 0))
	list(1)
	require.Equal(t, []string{"1:7001"}, s.pass(h, 0))
}

func TestAParkedWebhookWaitsAsLongAsTheBackEndAsks(t *testing.T) {
	s := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, _ *http.Request) {
		rw.Header().Set("Retry-After", "60")
		rw.WriteHeader(http.StatusConflict)
	}))
	defer s.Close()
	w := &Webhook{Endpoint: NewEndpoint(s.URL, nil), parked: []parked{{events: []event{encode(message{ID: "a"})}}}}
	for range 2 {
		w.parked[0].tried = time.Time{}
		require.NoError(t, w.retryParked(t.Context()))
	}
	require.EqualValues(t, 1, w.delivery.failed.Load())
}
