package gateway

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// backEnd takes webhooks until it has limit of them, and then redirects to a page that says 200.
type backEnd struct {
	*world
	url            string
	limit, refused atomic.Int64
	mu             sync.Mutex
	taken          []string
}

func (w *world) backEnd() *backEnd {
	b := &backEnd{world: w}
	b.limit.Store(1000)
	s := httptest.NewServer(b)
	w.Cleanup(s.Close)
	b.url = s.URL + "/hook"
	return b
}

func (b *backEnd) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil || r.URL.Path != "/hook" {
		return
	}
	if b.conform(spec().Components.Schemas["Webhook"], body); b.parse(string(body)).ID != r.Header.Get("Webhook-Id") {
		b.Errorf("%s came with %v", body, r.Header)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.taken) >= int(b.limit.Load()) {
		b.refused.Add(1)
		http.Redirect(w, r, "/login", http.StatusFound)
		return
	}
	b.taken = append(b.taken, string(body))
}

func (b *backEnd) parse(body string) (m message) {
	if err := json.Unmarshal([]byte(body), &m); err != nil {
		b.Error(err)
	}
	return m
}

func (b *backEnd) await(n int) (bodies []string) {
	b.Helper()
	b.eventually("the webhooks came", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		bodies = slices.Clone(b.taken)
		return len(bodies) >= n
	})
	return bodies
}

func openState(t *testing.T) *State {
	s, err := OpenState(t.TempDir() + "/gateway")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func (b *backEnd) follow(state *State, treasury uint32, first uint64, batch int) *running {
	return b.followTypes(state, treasury, first, batch, DefaultTypes...)
}

func (b *backEnd) followTypes(state *State, treasury uint32, first uint64, batch int, types ...string) *running {
	c := b.client(treasury)
	filter, err := ParseTypes(types)
	b.must(err)
	secrets, err := state.Secrets()
	b.must(err)
	cursor, err := state.Cursor(c, first)
	b.must(err)
	return b.run(&Gateway{Client: c, Token: token, Webhook: &Webhook{Client: c, Filter: filter, Endpoint: NewEndpoint(b.url, secrets), Cursor: cursor, Batch: batch, Log: slog.New(slog.DiscardHandler)}})
}

func TestWebhooksWaitForTheBackEndAndResumeInOrder(t *testing.T) {
	w := newWorld(t)
	w.group.DepositTo(1, 3, 2, 7_000_000) // before the gateway's first start
	b, state := w.backEnd(), openState(t)
	b.limit.Store(1)
	g := b.follow(state, 1, 0, 0)
	g.pay("withdrawals?wait=confirmed", "confirmed", item("a", 1000))
	g.pay("withdrawals", "refused:amount_limit", item("b", apitest.MaxAmount+1))
	w.eventually("a webhook was tried again", func() bool { return b.refused.Load() >= 2 })
	if h := ask[healthReport](g, http.StatusServiceUnavailable, http.MethodGet, "health", ""); *h.WebhookCursor != b.parse(b.await(1)[0]).Sequence {
		t.Errorf("health is %+v", h)
	}
	w.must(g.stop())

	later := w.backEnd()
	g = later.follow(state, 1, 0, 0)
	got := append(b.await(1), later.await(3)...)
	var types []string
	for _, body := range got {
		types = append(types, b.parse(body).Type)
	}
	if want := "deposit.confirmed deposit.confirmed withdrawal.confirmed withdrawal.refused"; strings.Join(types, " ") != want || !get[healthReport](g, "health").Ready {
		t.Fatalf("the back end took %q", got)
	}
	other := w.backEnd()
	if other.follow(openState(t), 1, 0, 0); !slices.Equal(other.await(4), got) {
		t.Errorf("one gateway sent %q, and another %q", got, other.await(4))
	}
}

func TestADepositNeedsThreeSigners(t *testing.T) {
	w := newWorld(t)
	w.group.DepositTo(1, 3, 1, 7_000_000)
	w.lies.Store(&[2]string{`"amount":7`, `"amount":9`})
	w.down.Store(4) // so both liars are heard
	w.roll = 3      // and only the count of votes stands in their way
	b := w.backEnd()
	b.follow(openState(t), 1, 0, 0)
	w.eventually("both lied", func() bool { return w.lied.Load() >= 2 })
	w.down.Store(0)
	if got := b.await(1); !strings.Contains(got[0], `"amount":7000000`) {
		t.Errorf("the back end took %q", got)
	}
}

func TestABatchHoldsTheSameEvents(t *testing.T) {
	w := newWorld(t)
	single, batched := w.backEnd(), w.backEnd()
	single.follow(openState(t), client.All, 0, 0)
	batched.follow(openState(t), client.All, 0, 8)
	var events []string
	for i := 0; len(events) < 20; i++ {
		var batch struct {
			Data []jsontext.Value `json:"data"`
		}
		if w.must(json.Unmarshal([]byte(batched.await(i + 1)[i]), &batch)); len(batch.Data) > 8 {
			t.Errorf("a batch has %d events", len(batch.Data))
		}
		for _, e := range batch.Data {
			events = append(events, string(e))
		}
	}
	if !slices.Equal(events, single.await(20)) {
		t.Errorf("the batches held %q", events)
	}
}

func TestACursorThatWouldSkipEventsStopsTheGateway(t *testing.T) {
	w := newWorld(t)
	b, state := w.backEnd(), openState(t)
	if err := b.follow(state, 0, 9999, 0).ended(); explain(err).Code != client.CodeCursorAhead {
		t.Errorf("it ended with %v", err)
	}
	b.follow(state, 0, 19, 0)
	w.eventually("the cursor was stored without a stop", func() bool {
		_, err := os.Stat(state.Path(CursorFile))
		return err == nil
	})
	if _, err := state.Cursor(w.client(client.All), 0); err == nil {
		t.Error("one treasury's cursor was taken for all")
	}
	if _, err := OpenState(state.Path("")); err == nil {
		t.Error("two gateways have one folder")
	}
}

func TestSignatureIsTheStandards(t *testing.T) {
	state := openState(t)
	const example = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw" // the test vector of Standard Webhooks
	if err := os.WriteFile(state.Path(SecretFile), []byte(example+"\r\n"+example+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	secrets, err := state.Secrets()
	const want = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
	if got := NewEndpoint("", secrets).sign("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)); got != want+" "+want {
		t.Errorf("signed %q, %v", got, err)
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	w, state := newWorld(t), openState(t)
	for _, text := range []string{"", "short\n", "{}"} {
		for _, name := range []string{TokenFile, SecretFile, CursorFile} {
			w.must(os.WriteFile(state.Path(name), []byte(text), 0o600))
		}
		_, badToken := state.Token()
		_, badSecret := state.Secrets()
		if _, badCursor := state.Cursor(w.client(0), 0); badToken == nil || badSecret == nil || badCursor == nil {
			t.Errorf("%q gave %v, %v and %v", text, badToken, badSecret, badCursor)
		}
	}
}

func TestATreasuryThatListsTheKeyAgainLosesNoWebhook(t *testing.T) {
	w := newWorld(t)
	b, state := w.backEnd(), openState(t)
	listed, unlisted := w.group.Charter().Policy, w.group.Charter().Policy
	listed.Addresses, unlisted.Addresses = 5, 5
	unlisted.Requesters = []charter.Requester{{Name: "other", Key: chartertest.Key("other").Public().(ed25519.PublicKey)}}
	set := func(p *charter.Policy) {
		w.group.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: p})
	}
	g := b.follow(state, client.All, 20, 0)
	w.group.DepositTo(1, 0, 1, 1001)
	b.await(1)
	set(&unlisted)
	w.group.DepositTo(1, 0, 1, 1003)
	w.group.DepositTo(0, 0, 1, 1002)
	b.await(2) // the other treasuries go on
	if h := get[map[string]any](g, "health"); fmt.Sprint(h["unlisted"]) != "[1]" {
		t.Errorf("health is %v", h)
	}
	w.eventually("the gateway saw that it was taken", func() bool {
		h := get[healthReport](g, "health")
		return *h.WebhookCursor == *h.Cursor
	})
	w.must(g.stop())

	b.follow(state, client.All, 20, 0)
	set(&listed)
	w.group.DepositTo(1, 0, 1, 1004)
	for i := range 4 {
		if got := b.await(i + 1); !strings.Contains(got[i], fmt.Sprint(`"amount":`, 1001+i)) {
			t.Fatalf("the back end took %q", got)
		}
	}
}

func TestAReadersWebhooksWaitOnceItsKeyIsARequesters(t *testing.T) {
	reader, requester := wire.Listing{Treasury: 1, Reads: true}, wire.Listing{Treasury: 1, Requester: "desk"}
	p := progress{}.following("key", []wire.Listing{reader})
	if !p.follows(1) || p.fits(requester) {
		t.Fatalf("a reader's progress is %+v", p)
	}
	if p = p.following("key", []wire.Listing{requester}); !p.waits(1) {
		t.Errorf("the cursor would pass over the other requesters' events: %+v", p)
	}
}

func TestAReadersWebhooksHaveEveryonesRequests(t *testing.T) {
	w := newWorld(t)
	b, policy, reader := w.backEnd(), w.group.Charter().Policy, chartertest.Key("desk")
	policy.Readers = []charter.Reader{{Name: "desk", Key: reader.Public().(ed25519.PublicKey)}}
	w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	payer := w.client(0)
	w.key = reader
	b.follow(openState(t), 0, 20, 0)
	_, err := payer.Withdraw(w.Context(), client.Withdrawal{ID: "theirs", Address: apitest.Address(1), Amount: 5000}, client.Confirmed)
	w.must(err)
	if got := b.await(1); !strings.Contains(got[0], `"theirs"`) {
		t.Errorf("the back end took %q", got)
	}
}
