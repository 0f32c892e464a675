package backend

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/lab/local"
	"quorate/internal/server/config"
)

const monitoring = "../../packaging/monitoring"

func (s stage) read(path ...string) string {
	text, err := os.ReadFile(filepath.Join(path...))
	s.must(err)
	return string(text)
}

// awaitSeries waits until a query gives a series with a number.
func (s stage) awaitSeries(prometheus, query string) {
	s.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		var answer struct {
			Error string
			Data  struct{ Result []struct{ Value [2]any } }
		}
		r, err := http.NewRequestWithContext(s.Context(), http.MethodGet, "http://"+prometheus+"/api/v1/query?query="+url.QueryEscape(query), nil)
		s.must(err)
		reply, err := http.DefaultClient.Do(r)
		if err == nil {
			err = errors.Join(json.NewDecoder(reply.Body).Decode(&answer), reply.Body.Close())
		}
		for _, series := range answer.Data.Result {
			if series.Value[1] != "NaN" {
				return
			}
		}
		if answer.Error != "" || time.Since(start) > 2*time.Minute {
			s.Fatalf("%s gives no data: %s %v", query, answer.Error, err)
		}
	}
}

// The signer is scraped over TLS, at an address that its certificate doesn't name.
func TestPrometheusFeedsTheDashboardAndTheAlerts(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("it needs Prometheus")
	}
	s, dir, home, quorate := stage{t}, filepath.Join(t.TempDir(), "dev"), t.TempDir(), []string{program}
	cluster, err := local.Start(t.Context(), dir, local.Options{Binary: program, LedgerDelay: 150 * time.Millisecond})
	s.must(err)
	defer func() { s.must(cluster.Stop()) }()
	write := func(name, text string) { s.must(os.WriteFile(filepath.Join(home, name), []byte(text), 0o600)) }

	signer, adminPort := cluster.Signer(0), s.port()
	signerFile := filepath.Join(filepath.Dir(signer.DataDir()), "signer.toml")
	write("admin.token", "a token of sixteen characters")
	s.must(config.Edit(signerFile, func(f *config.File) {
		f.Admin = config.Admin{Listen: ":" + adminPort, TokenFile: filepath.Join(home, "admin.token")}
	}))
	s.must(errors.Join(signer.Kill(), signer.Restart()))
	write("signer.pem", s.run(quorate, "config", "certificate", signerFile))

	var status atomic.Int64
	status.Store(http.StatusOK)
	backEnd := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	defer backEnd.Close()
	listen, metrics, prometheus := "127.0.0.1:"+s.port(), "127.0.0.1:"+s.port(), "127.0.0.1:"+s.port()
	s.start("gateway", quorate, "gateway", "--dir", dir, "--listen", listen, "--metrics-listen", metrics, "--webhook", backEnd.URL)

	alerts := s.read(monitoring, "alerts.yml")
	write("alerts.yml", regexp.MustCompile(`for: \w+`).ReplaceAllString(alerts, "for: 1s"))
	write("prometheus.yml", strings.NewReplacer("signer.example.org:7112", "127.0.0.2:"+adminPort, "shop.example.org:7801", metrics, "15s", "2s").
		Replace(s.read(monitoring, "prometheus.yml")))
	s.start("prometheus", []string{"prometheus", "--config.file", filepath.Join(home, "prometheus.yml"), "--storage.tsdb.path", filepath.Join(home, "data"), "--web.listen-address", prometheus})

	group := cluster.Directory().Treasuries[0]
	s.run(quorate, "faucet", "--ledger", group.Ledger.Address, "--amount", "1000000", "--count", "10", "--to", group.Charter.Address())
	s.awaitSeries(prometheus, "quorate_gateway_group_reached == 1")
	token := strings.TrimSpace(s.read(dir, "gateway", "token"))
	for calls := 1; calls <= 2; calls++ { // a rate needs a rise between two scrapes
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listen+"/v1/balance", nil)
		s.must(err)
		r.Header.Set("Authorization", "Bearer "+token)
		reply, err := http.DefaultClient.Do(r)
		s.must(err)
		s.must(reply.Body.Close())
		s.awaitSeries(prometheus, fmt.Sprintf(`quorate_gateway_calls_total{route="GET balance",code="200"} == %d`, calls))
	}
	s.run(quorate, "withdraw", "--dir", dir, "--id", "first", "--to", payee, "--amount", "50000", "--wait")
	s.awaitSeries(prometheus, `quorate_requests_total{status="confirmed"} == 1`)
	s.awaitSeries(prometheus, `quorate_gateway_webhook_posts_total{result="taken"} == 11`)

	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct {
				Expr    string
				Instant bool
			}
		}
	}
	s.must(json.Unmarshal([]byte(s.read(monitoring, "dashboard.json")), &dashboard))
	queries := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			s.awaitSeries(prometheus, strings.NewReplacer("$group", group.Name, "$__rate_interval", "30m").Replace(target.Expr))
			queries++
			if panel.Type == "stat" && !target.Instant {
				t.Errorf("%q would go on showing a dead signer's last figure", panel.Title)
			}
		}
	}
	if queries < 20 {
		t.Errorf("the dashboard has only %d queries", queries)
	}
	for _, name := range regexp.MustCompile(`quorate_gateway_\w+`).FindAllString(alerts+s.read("../../docs/monitoring.md"), -1) {
		s.awaitSeries(prometheus, fmt.Sprintf(`{__name__=~"%s(_count)?"}`, name))
	}

	status.Store(http.StatusInternalServerError)
	s.run(quorate, "withdraw", "--dir", dir, "--id", "second", "--to", payee, "--amount", "50000", "--wait")
	s.must(errors.Join(cluster.Signer(5).Kill(), cluster.Signer(6).Kill()))
	for _, alert := range []string{"QuorateWebhooksHeldUp", "QuorateNoFailureToSpare", "QuoratePeerNotHeard"} {
		s.awaitSeries(prometheus, fmt.Sprintf(`ALERTS{alertname=%q,alertstate="firing"}`, alert))
	}
}
