package client

import (
	"context"
	"crypto/x509"
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

func TestWithdraw(t *testing.T) {
	h := start(t)
	h.group.Hold(true)
	w := withdrawal(` a"\ `, 1000)
	w.Address = strings.ToUpper(w.Address)
	for _, until := range []Status{Received, Committed} {
		if r, err := h.Withdraw(h.ctx, w, until); err != nil || r.Status < until || r.Status > Committed {
			t.Fatalf("until %s: %+v, %v", until, r, err)
		}
	}
	time.AfterFunc(10*time.Millisecond, func() { h.group.Hold(false) })
	for _, until := range []Status{Submitted, Confirmed} {
		if r, err := h.Withdraw(h.ctx, w, until); err != nil || r.Status != Confirmed || r.TxID == "" {
			t.Fatalf("until %s: %+v, %v", until, r, err)
		}
	}
	if n := h.group.Totals().Confirmed; n != 1 {
		t.Fatalf("%d payments", n)
	}
}

func TestFinalAnswers(t *testing.T) {
	h := start(t)
	f := h.launchThese(withdrawal("a", 1000), withdrawal("big", apitest.MaxAmount+1), withdrawal("dust", 1), withdrawal("", 1000))
	f.done.Wait()
	for i, want := range []Code{"", CodeAmountLimit, CodeInvalidAmount, CodeInvalidID} {
		if got := f.last[i].err; codeOf(got) != want || (got != nil && finalError(got) == nil) {
			t.Errorf("item %d: got %v, want %q", i, got, want)
		}
	}
	if r, err := h.Withdraw(h.ctx, withdrawal("a", 2000), Confirmed); codeOf(err) != CodeConflict || r.Amount != 1000 {
		t.Errorf("got %+v, %v, want a conflict with the first", r, err)
	}
	got, err := h.Status(h.ctx, "a", "big", "dust")
	if err != nil || got[0].Status != Confirmed || got[1].Status != Refused || got[2].Status != Unknown {
		t.Errorf("got %+v, %v", got, err)
	}
	stranger := h.another(func(c *Config) { c.Key = chartertest.Key("stranger") })
	if _, err := stranger.Balance(h.ctx); codeOf(err) != CodeUnknownRequester {
		t.Errorf("a stranger's read: %v", err)
	}
	if _, err := stranger.Withdraw(h.ctx, withdrawal("b", 1000), Confirmed); codeOf(err) != CodeKeyNotListed || finalError(err) != nil {
		t.Errorf("a stranger's withdrawal: %v", err)
	}
}

func TestOneIDManyTimesAtOnce(t *testing.T) {
	h := start(t)
	var ws []Withdrawal
	for i := range 40 {
		ws = append(ws, withdrawal("same", 1000+int64(i%2)))
	}
	f := h.launchThese(ws...)
	f.done.Wait()
	winner := f.last[0].result
	for i, n := range f.last {
		if won := ws[i].Amount == winner.Amount; n.result.Amount != winner.Amount || won != (n.err == nil) || !won && codeOf(n.err) != CodeConflict {
			t.Errorf("%+v heard %+v, %v", ws[i], n.result, n.err)
		}
	}
	last := make(chan Result, 7)
	for signer := range 7 {
		h.SendVia(h.ctx, signer, withdrawal("everywhere", 1000), func(r Result, err error) {
			if err != nil || r.Status == Confirmed {
				last <- r
			}
		})
	}
	for range 7 {
		if r := <-last; r.Status != Confirmed {
			t.Errorf("got %+v", r)
		}
	}
	if n := h.group.Totals().Confirmed; n != 2 {
		t.Fatalf("%d payments for two ids", n)
	}
}

func TestBatching(t *testing.T) {
	h := start(t)
	h.paid(h.launch(2000))
	if n := h.total(func(f *fake) int64 { return f.batches.Load() }); n > 1000 {
		t.Errorf("%d batches for a burst of 2,000", n)
	}
	if len(h.book.byID) != 0 || len(h.book.scopes) != 0 || h.book.acked.Len() != 0 {
		t.Errorf("the book keeps finished calls")
	}
}

func TestUnbatched(t *testing.T) {
	h := start(t, func(c *Config) { c.Unbatched = true })
	h.paid(h.launch(30))
	for i, f := range h.fakes {
		f.kill() // so that no hedge is still being counted
		if f.batches.Load() != f.items.Load() {
			t.Errorf("signer %d got %d items in %d calls", i, f.items.Load(), f.batches.Load())
		}
	}
}

func TestLargestBatchFits(t *testing.T) {
	var body request.Body
	for range maxBatch {
		body.Add(strings.Repeat(`"`, request.MaxID), strings.Repeat("q", 90), bitcoin.MaxAmount)
	}
	if n := len(request.AppendTag(body.Salted(), [32]byte{})); n > request.MaxBody {
		t.Fatalf("%d bytes", n)
	}
}

func TestLinger(t *testing.T) {
	for _, c := range []struct{ rate, answerTime, want int }{
		{10, 100, 1}, {2000, 100, 3}, {20_000, 100, 10}, {80_000, 1000, 10}, {2000, 4, 1}, {8000, 16, 2},
	} {
		var p pace
		var got time.Duration
		for i := range 50 {
			got = p.linger(c.rate/10, time.Unix(0, 0).Add(time.Duration(i)*100*time.Millisecond), time.Duration(c.answerTime)*time.Millisecond)
		}
		if got.Round(time.Millisecond).Milliseconds() != int64(c.want) {
			t.Errorf("%v for %+v", got, c)
		}
	}
}

func TestEndsThatLeaveTheOutcomeUnknown(t *testing.T) {
	h := start(t, func(c *Config) { c.MaxPending = 3 })
	h.group.Hold(true)
	whole := h.ctx
	var cancel context.CancelFunc
	h.ctx, cancel = context.WithCancel(whole)
	cancelled := h.launch(2)
	h.ctx = whole
	closed := h.launch(1)
	if full := h.launch(1).last[0]; codeOf(full.err) != CodeOverloaded {
		t.Errorf("beyond the bound: %+v", full)
	}
	h.acknowledged(cancelled)
	h.acknowledged(closed)
	cancel()
	cancelled.done.Wait()
	h.Close()
	if err := cancelled.last[0].err; !errors.Is(err, context.Canceled) || codeOf(err) != CodeTimeout {
		t.Errorf("cancelled: %v", err)
	}
	for _, n := range slices.Concat(cancelled.last, closed.last) {
		if n.err == nil || finalError(n.err) != nil || n.result.Status == Unknown {
			t.Errorf("got %+v, %v", n.result, n.err)
		}
	}
	if err := h.launch(1).last[0].err; err != errClosed {
		t.Errorf("after Close: %v", err)
	}
}

func TestReadsAndApprovals(t *testing.T) {
	h := start(t)
	h.paid(h.launch(3))
	operator := h.another(func(c *Config) { c.Key = h.group.Secrets.Keys[0].Identity })
	page, err := operator.List(h.ctx, Query{Requester: "exchange", Status: Confirmed, Limit: 2})
	if err != nil || len(page.Results) != 2 || !page.More {
		t.Fatalf("got %+v, %v", page, err)
	}
	if health, err := operator.Health(h.ctx, 6); err != nil || !health.Ready {
		t.Errorf("got %+v, %v", health, err)
	}
	rules, err := operator.Rules(h.ctx)
	h.must(err)
	for _, keys := range h.group.Secrets.Keys[:3] {
		a, err := h.Committee().Approve(keys.Identity, charter.Change{Action: charter.Pause, Version: rules.Version}, time.Now().Add(time.Hour))
		h.must(err)
		h.must(operator.Approve(h.ctx, a))
	}
	if rules, err = operator.Rules(h.ctx); err != nil || !rules.Paused {
		t.Errorf("got %+v, %v", rules, err)
	}
}

func TestTrust(t *testing.T) {
	h := start(t)
	withCA := httptest.NewUnstartedServer(api.Handler(func(string) (api.Group, bool) { return h.group, true }))
	withCA.Config.ErrorLog = h.fakes[0].server.Config.ErrorLog
	withCA.StartTLS()
	defer withCA.Close()
	roots := x509.NewCertPool()
	roots.AddCert(withCA.Certificate())
	urls := slices.Clone(h.config.URLs)
	urls[0], urls[1] = withCA.URL, urls[2] // signer 1 has another signer's key
	for _, c := range []struct {
		roots *x509.CertPool
		want  []bool
	}{{nil, []bool{false, false, true}}, {x509.NewCertPool(), []bool{false, false, true}}, {roots, []bool{true, false, true}}} {
		client := h.another(func(config *Config) { config.URLs, config.RootCAs = urls, c.roots })
		for signer, want := range c.want {
			if _, err := client.Health(h.ctx, signer); (err == nil) != want {
				t.Errorf("signer %d, with roots %t: %v", signer, c.roots != nil, err)
			}
		}
	}
	urls[0] = "http://signer.invalid:7000"
	if _, err := New(Config{Charter: h.config.Charter, Key: h.config.Key, URLs: urls}); err == nil {
		t.Error("plain HTTP beyond loopback was accepted")
	}
}

// A batch leaves every 3 ms at 2,000 withdrawals a second.
func TestTheWindowOutlastsThreeSecondsWithoutAnswers(t *testing.T) {
	var elapsed time.Duration
	for open := range int64(window / batchedFloor) {
		elapsed += max(3*time.Millisecond, spacing(open+1))
	}
	if elapsed < 3*time.Second || spacing(150) > 0 {
		t.Errorf("it shuts after %v, and 150 open batches are %v apart", elapsed, spacing(150))
	}
}
