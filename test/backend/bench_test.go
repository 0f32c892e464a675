package backend

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/lab/local"
)

var history = flag.Int("history", 10_000, "how many requests are paid before the calls are timed")

// caller is a back end that speaks to a gateway.
type caller struct {
	http.Client
	url, token string
	ids        atomic.Int64
}

func (c *caller) call(path, body string) error {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	r, err := http.NewRequest(method, c.url+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	r.Header.Set("Authorization", "Bearer "+c.token)
	answer, err := c.Do(r)
	if err != nil {
		return err
	}
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(answer.Body)
	if answer.StatusCode != http.StatusOK || path != "cancel" && body != "" && strings.Contains(string(text), `"error"`) {
		return fmt.Errorf("%s: %.300s", path, text)
	}
	return err
}

func (c *caller) pay(query string, n int) error {
	items := make([]string, n)
	for i := range items {
		items[i] = fmt.Sprintf(`{"id":"%d","address":%q,"amount":5000}`, c.ids.Add(1), payee)
	}
	return c.call("withdrawals?"+query, `{"withdrawals":[`+strings.Join(items, ",")+`]}`)
}

// timeCalls starts a call at each gap, or with no gap after the last has ended.
func timeCalls(b *testing.B, name string, n int, gap time.Duration, call func() error) {
	b.Run(name, func(b *testing.B) {
		times, start := make([]time.Duration, n), time.Now()
		var open sync.WaitGroup
		for i := range times {
			due := start.Add(time.Duration(i) * gap)
			if time.Sleep(time.Until(due)); gap == 0 {
				open.Wait()
				due = time.Now()
			}
			open.Go(func() {
				if err := call(); err != nil {
					b.Error(err)
				}
				times[i] = time.Since(due)
			})
		}
		open.Wait()
		slices.Sort(times)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(times[n/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(times[n*99/100].Seconds()*1e3, "p99-ms")
	})
}

// Run it with -benchtime 1x.
func BenchmarkGateway(b *testing.B) {
	s, dir := stage{b}, filepath.Join(b.TempDir(), "dev")
	cluster, err := local.Start(b.Context(), dir, local.Options{Binary: program, Addresses: 1000, TLS: true,
		Fund: func(_ int, ledger *remote.Client, script []byte) error {
			_, err := ledger.Fund(b.Context(), script, slices.Values(slices.Repeat([]bitcoin.Amount{1e8}, 50_000)))
			return err
		}})
	s.must(err)
	defer func() { s.must(cluster.Stop()) }()
	listen, gateway := "127.0.0.1:"+s.port(), []string{program, "gateway", "--dir", dir}
	s.await("serving", 1, []string{"cat", s.start("gateway", gateway, "--listen", listen).LogFile()})
	token, err := os.ReadFile(filepath.Join(dir, "gateway", "token"))
	s.must(err)
	c := &caller{url: "http://" + listen + "/v1/", token: strings.TrimSpace(string(token))}
	c.Transport = &http.Transport{MaxIdleConnsPerHost: 1000}
	group := cluster.Directory().Treasuries[0]
	s.run([]string{program, "faucet", "--ledger", group.Ledger.Address, "--ledger-key", fmt.Sprintf("%x", group.Ledger.Key)},
		"--to", group.Charter.Address(), "--amount", "100000000", "--count", "1000")

	b.Run("batches of 1000", func(b *testing.B) {
		var batches errgroup.Group
		batches.SetLimit(16)
		for range *history / 1000 {
			batches.Go(func() error { return c.pay("wait=confirmed", 1000) })
		}
		stage{b}.must(batches.Wait())
		b.ReportMetric(float64(*history)/b.Elapsed().Seconds(), "paid/s")
	})
	for _, batch := range []string{"0", "1000"} {
		b.Run("webhook-batch "+batch, func(b *testing.B) { timeWebhooks(b, gateway, batch) })
	}
	for _, path := range []string{
		"status?id=7", "balance", "rules", "rules/history", "health", "addresses?index=1", "addresses?index=1&count=1000", "deposits?limit=1000",
		"withdrawals?limit=1000", "withdrawals?order=newest", "withdrawals?since=2020-01-01", "statement",
	} {
		timeCalls(b, path, 100, 0, func() error { return c.call(path, "") })
	}
	timeCalls(b, "estimate", 100, 0, func() error { return c.call("estimate", `{"withdrawals":[{"address":"`+payee+`","amount":5000}]}`) })
	timeCalls(b, "cancel", 100, 0, func() error { return c.call("cancel", fmt.Sprintf(`{"ids":["%d"]}`, c.ids.Add(1))) })
	timeCalls(b, "withdraw alone", 100, 0, func() error { return c.pay("wait=confirmed", 1) })

	direct, err := client.Open(filepath.Join(dir, "directory.toml"), "", cluster.Requester())
	s.must(err)
	defer direct.Close()
	s.must(direct.Warm(b.Context()))
	const n, gap = 6000, time.Second / 2000
	for range 3 {
		timeCalls(b, "2000 a second, Go client", n, gap, func() error {
			_, err := direct.Withdraw(b.Context(), client.Withdrawal{ID: fmt.Sprint(c.ids.Add(1)), Address: payee, Amount: 5000}, client.Confirmed)
			return err
		})
		timeCalls(b, "2000 a second", n, gap, func() error { return c.pay("wait=confirmed", 1) })
		timeCalls(b, "2000 a second, itemized", n, gap, func() error { return c.pay("wait=confirmed&itemize=true", 1) })
	}
}

// timeWebhooks has a new gateway deliver the first confirmations to a back end that does nothing with them.
func timeWebhooks(b *testing.B, gateway []string, batch string) {
	var taken atomic.Int64
	backEnd := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		taken.Add(int64(strings.Count(string(body), "withdrawal.confirmed")))
	}))
	defer backEnd.Close()
	stage{b}.start("gateway", gateway, "--listen", "127.0.0.1:0", "--state", b.TempDir(), "--webhook", backEnd.URL, "--webhook-batch", batch)
	for taken.Load() < int64(min(*history, 50_000)) && b.Elapsed() < time.Minute {
		time.Sleep(time.Millisecond)
	}
	b.ReportMetric(float64(taken.Load())/b.Elapsed().Seconds(), "events/s")
}
