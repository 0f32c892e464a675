package admin

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/room"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fake is a signer with a real treasury, and one peer down.
type fake struct {
	*apitest.Group
	phase    string
	stalls   []replica.Stall
	neglects []replica.Duty // signer5's
	lacks    []replica.Lack
}

func newFake(phase string) *fake {
	deny := func(c *charter.Charter) { c.Policy.Deny = []string{apitest.Address(9)} }
	return &fake{Group: apitest.New(10, deny), phase: phase}
}

func (f *fake) Health() signer.Health {
	h := signer.Health{Phase: f.phase, Stalls: f.stalls, Lacks: f.lacks, Ready: f.phase == "ready", Signing: true, LedgerConnected: true,
		Waits: map[string]time.Duration{"order": 12 * time.Millisecond}}
	for _, m := range f.Charter().Members {
		h.Peers = append(h.Peers, signer.PeerHealth{Name: m.Name, Connected: true, Timely: true, Speaks: 3})
	}
	h.Peers[5].Neglects = f.neglects
	h.Peers[6] = signer.PeerHealth{Name: "signer6", Problem: "its charter <differs>", Lag: 1234}
	_ = f.View(context.Background(), func(t *plan.View) error {
		h.Summary, h.Overview = t.Summary(), t.Overview()
		return nil
	})
	return h
}

func (f *fake) TreasuryStalls(_ context.Context, n uint32) (stalls []replica.Stall, _ error) {
	for _, lack := range f.lacks {
		if lack.Lowest == n {
			stalls = append(stalls, lack.Stall)
		}
	}
	return stalls, nil
}

func (f *fake) withdraw(t *testing.T, id string, amount bitcoin.Amount) {
	batch := &request.Batch{
		Key:   [32]byte(f.Charter().Policy.Requesters[0].Key),
		Items: []request.Withdrawal{request.NewWithdrawal(bitcoin.Regtest, id, apitest.Address(1), amount)},
	}
	_, err := f.Submit(t.Context(), batch)
	check(t, err)
}

func only(groups ...Group) func() []Group { return func() []Group { return groups } }

func localRequest(path string) *http.Request {
	r := httptest.NewRequest(http.MethodGet, path, nil)
	r.Host, r.RemoteAddr = "localhost:7102", "127.0.0.1:50000"
	return r
}

func expect(t *testing.T, h http.Handler, path string, code int, texts ...string) string {
	t.Helper()
	w := httptest.NewRecorder()
	if h.ServeHTTP(w, localRequest(path)); w.Code != code {
		t.Fatalf("%s: got %d, want %d: %s", path, w.Code, code, w.Body)
	}
	for _, text := range texts {
		if !strings.Contains(w.Body.String(), text) {
			t.Errorf("%s lacks %q", path, text)
		}
	}
	return w.Body.String()
}

func TestWhoMayAsk(t *testing.T) {
	type edit = func(*http.Request)
	remote := func(r *http.Request) { r.RemoteAddr = "192.0.2.1:50000" }
	named := func(r *http.Request) { r.Host = "example.com:7102" }
	secure := func(r *http.Request) { r.TLS = new(tls.ConnectionState) }
	header := func(name, value string) edit { return func(r *http.Request) { r.Header.Set(name, value) } }
	bearer := header("Authorization", "Bearer secret")
	own, given := Access{Token: "secret", OpenMetrics: true}, Access{Token: "secret"}
	for name, c := range map[string]struct {
		access                Access
		edits                 []edit
		probes, metrics, rest int
	}{
		"this machine":            {own, nil, 200, 200, 401},
		"another machine":         {own, []edit{remote}, 403, 403, 403},
		"another machine, by TLS": {own, []edit{remote, secure}, 200, 401, 401},
		"a rebound name":          {own, []edit{named}, 200, 401, 401},
		"another site's request":  {own, []edit{bearer, header("Sec-Fetch-Site", "cross-site")}, 403, 403, 403},
		"a write":                 {own, []edit{bearer, func(r *http.Request) { r.Method = http.MethodPost }}, 405, 405, 405},
		"an empty token":          {Access{}, nil, 200, 401, 401},
		"no token":                {given, nil, 200, 401, 401},
		"a wrong token":           {given, []edit{header("Authorization", "Bearer secre")}, 200, 401, 401},
		"the token, locally":      {given, []edit{bearer}, 200, 200, 200},
		"the token, in the clear": {given, []edit{bearer, remote}, 403, 403, 403},
		"the token, over TLS":     {given, []edit{bearer, remote, named, secure}, 200, 200, 200},
		"the token as a password": {given, []edit{func(r *http.Request) { r.SetBasicAuth("anyone", "secret") }}, 200, 200, 200},
	} {
		h := Guard(Handler(only()), c.access)
		for path, want := range map[string]int{
			"/": c.rest, "/web/page.js": c.rest, "/debug/pprof/goroutine": c.rest, "/metrics": c.metrics, "/healthz": c.probes, "/readyz": c.probes,
		} {
			r, w := localRequest(path), httptest.NewRecorder()
			for _, edit := range c.edits {
				edit(r)
			}
			if h.ServeHTTP(w, r); w.Code != want || w.Header().Get("Content-Security-Policy") == "" {
				t.Errorf("%s, %s: got %d, want %d", name, path, w.Code, want)
			}
		}
	}
}

func TestWithoutTheTokenNoMoneyAndNoReasonShows(t *testing.T) {
	f := newFake("ready")
	f.withdraw(t, "paid", 5000)
	h := Guard(Handler(only(Group{Name: "a", Signer: f}, Group{Name: "b", Problem: "disk full"})), Access{Token: "secret", OpenMetrics: true})
	if sums := regexp.MustCompile(`\w+_satoshis(_total)?\b`).FindAllString(expect(t, h, "/metrics", 200, `quorate_ready{group="a"} 1`), -1); sums != nil {
		t.Errorf("the metrics have %v", sums)
	}
	if text := expect(t, h, "/readyz", 503); text != "not ready\n" {
		t.Errorf("a probe is told %q", text)
	}
}

func TestReadyOnlyWhenEveryGroupIs(t *testing.T) {
	sound := Group{Name: "a", Signer: newFake("ready")}
	expect(t, Handler(only(sound)), "/readyz", 200)
	h := Handler(only(sound, Group{Name: "c", Problem: "disk full"}, Group{Name: "b", Signer: newFake("no-quorum")}))
	expect(t, h, "/readyz", 503, "b: no-quorum\nc: stopped: disk full\n")
	expect(t, h, "/healthz", 200)
	expect(t, h, "/", 200, `href="?group=a"`, "6 of 7", "disk full")
	expect(t, h, "/?group=b&requester=exchange&id=1", 200, errNotReady.Error())
	expect(t, h, "/?group=c", 200, "disk full")
	expect(t, h, "/?group=d", 404)
}

func TestAStallShowsOnThePageAndInTheMetrics(t *testing.T) {
	f := newFake("ready")
	f.stalls = []replica.Stall{{Cause: replica.Rejected, Reason: "the <mempool> is full"}}
	h := Handler(only(Group{Name: "a", Signer: f}, Group{Name: "b", Signer: newFake("ready")}))
	for _, path := range []string{"/", "/?group=a"} {
		expect(t, h, path, 200, `<span class="badge bad">rejected</span>`, "the &lt;mempool&gt; is full")
	}
	expect(t, h, "/metrics", 200, `quorate_stalled{cause="rejected",group="a"} 1`, `quorate_stalled{cause="paused",group="a"} 0`,
		`quorate_stalled{cause="rejected",group="b"} 0`, `quorate_peer_plan_version{group="a",peer="signer1"} 3`)
	expect(t, h, "/readyz", 200)
}

func TestAPeerThatIsNotDoingItsPartShowsOnThePageAndInTheMetrics(t *testing.T) {
	f := newFake("ready")
	f.neglects = []replica.Duty{replica.Reports}
	h := Handler(only(Group{Name: "a", Signer: f}, Group{Name: "b", Signer: newFake("ready")}))
	expect(t, h, "/", 200, "signer5 is connected, and is not doing its part")
	expect(t, h, "/?group=a", 200, `<span class="badge bad">no reports</span>`)
	expect(t, h, "/metrics", 200, `quorate_peer_neglects{duty="reports",group="a",peer="signer5"} 1`,
		`quorate_peer_neglects{duty="blocks",group="a",peer="signer5"} 0`, `quorate_peer_neglects{duty="reports",group="b",peer="signer5"} 0`)
}

func TestMetricsAreSoundAndDocumented(t *testing.T) {
	f := newFake("ready")
	f.withdraw(t, "paid", 5000)
	f.withdraw(t, "too large", apitest.MaxAmount+1)
	groups := only(Group{Name: "a", Signer: f}, Group{Name: "b"})
	low := Room(func() room.Reading { return room.Reading{Level: room.Low, Lasts: time.Hour} })
	text := expect(t, Handler(groups, low, BackupLow(func() bool { return true }), LostLines(func() uint64 { return 0 }), CertificateEnds(func() map[string]time.Time { return map[string]time.Time{"api": time.Now()} })), "/metrics", 200,
		`quorate_requests_total{group="a",status="received"} 1`, `quorate_requests_total{group="a",status="confirmed"} 1`,
		`quorate_requests_total{group="a",status="refused"} 1`, `quorate_moved_satoshis_total{group="a",kind="paid"} 5000`,
		`quorate_peer_lag_rounds{group="a",peer="signer6"} 1234`, `quorate_stage_wait_seconds{group="a",stage="order"} 0.012`,
		`quorate_ready{group="b"} 0`, "process_cpu_seconds_total", "quorate_disk_low 1", "quorate_disk_full_in_seconds 3600")
	if strings.Contains(text, `quorate_coins{group="b"}`) {
		t.Error("an unknown figure is shown as zero")
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("%v, %v", problems, err)
	}
	manual, err := os.ReadFile("../../../docs/monitoring.md")
	check(t, err)
	names := func(text string) []string {
		return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`quorate_\w+`).FindAllString(text, -1))))
	}
	ofSigners, _, _ := strings.Cut(string(manual), "### The gateway")
	if served, documented := names(text), names(ofSigners); !slices.Equal(served, documented) {
		t.Errorf("served: %v\ndocumented: %v", served, documented)
	}
}

func TestPageShowsAGroupAndItsRequests(t *testing.T) {
	f := newFake("ready")
	h := Handler(only(Group{Name: "a", Signer: f}))
	approval, err := f.Committee().Approve(f.Secrets.Keys[2].Identity, charter.Change{Action: charter.Pause}, time.Now().Add(time.Hour))
	check(t, err)
	check(t, f.Approve(t.Context(), approval))
	expect(t, h, "/", 200, f.Charter().Address(), "0.20000000", "12.0 ms", "its charter &lt;differs&gt;", "1,234",
		"0.01000000 BTC", apitest.Address(9), "has 1 of 3 approvals")

	f.withdraw(t, " 007<b>", 5000)
	f.withdraw(t, "large", apitest.MaxAmount+1)
	for id, text := range map[string]string{
		" 007<b>": "<code> 007&lt;b&gt;</code>",
		"large":   "refused: " + string(request.CodeAmountLimit),
		"7":       "no request with this id",
		"é":       "not printable ASCII",
	} {
		expect(t, h, "/?requester=exchange&id="+url.QueryEscape(id), 200, text)
	}
}

func TestRatesNeedTwoRecentReadings(t *testing.T) {
	var r reading
	start := time.Unix(1000, 0)
	for _, c := range []struct {
		after     time.Duration
		confirmed uint64
		want      []float64
	}{
		{0, 100, nil},
		{2 * time.Second, 300, []float64{0, 0, 0, 100}},
		{2*time.Second + time.Millisecond, 301, []float64{0, 0, 0, 100}},
		{4 * time.Second, 10, []float64{0, 0, 0, 0}},
		{time.Hour, 5000, nil},
	} {
		if r = r.advance(start.Add(c.after), [4]uint64{3: c.confirmed}); !slices.Equal(r.rates, c.want) {
			t.Errorf("after %v: got %v, want %v", c.after, r.rates, c.want)
		}
	}
}

func TestAmountsAreExact(t *testing.T) {
	for amount, want := range map[bitcoin.Amount]string{
		0: "0.00000000", -1: "-0.00000001", 99_900_000_001: "999.00000001", bitcoin.MaxAmount - 1: "20,999,999.99999999",
	} {
		if got := btc(amount); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
