package api

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/signer"
)

func TestSubmit(t *testing.T) {
	h := start(t)
	first := h.expect(h.submission(exchange, "?wait=confirmed", pay(`a/"b" ?`, 1000, "dust", 1, "", 1000, "big", apitest.MaxAmount+1, "twin", 1000)),
		`a/"b" ? confirmed`, "dust unknown invalid_amount", " unknown invalid_id", "big refused amount_limit", "twin confirmed")
	if a := first[0]; a.Address != apitest.Address(1) || a.Amount != 1000 || a.TxID == "" || a.TxID == first[4].TxID {
		t.Errorf("got %+v and %+v", a, first[4])
	}
	again := h.expect(h.submission(exchange, "?wait=confirmed", pay("twin", 1000, "twin", 2000, "dust", 1000)),
		"twin confirmed retry", "twin confirmed conflict", "dust confirmed")
	if again[0].TxID != first[4].TxID || again[1].Amount != 1000 {
		t.Errorf("the first request doesn't stand: %+v", again)
	}
	h.expect(h.submission(exchange, "", pay("x", 0)), "x unknown invalid_amount")
	h.expect(h.read(exchange, "status?id=a%2F%22b%22+%3F&id=x&id=big", ""), `a/"b" ? confirmed`, "x unknown", "big refused amount_limit")
	h.expect(h.read(exchange, "status?wait=confirmed", `{"ids":["twin","TWIN"]}`), "twin confirmed", "TWIN unknown")
}

func TestWaitThatRunsOutSaysHowFar(t *testing.T) {
	h := start(t)
	h.Hold(true)
	r := h.expect(h.submission(exchange, "?wait=confirmed&timeout_ms=5", pay("a", 1000)), "a committed")
	if r[0].Waiting == "" || r[0].TxID == "" {
		t.Errorf("got %+v, want a txid and a reason", r[0])
	}
}

func TestBadCalls(t *testing.T) {
	h := start(t)
	with := func(r *http.Request, header, value string) *http.Request { r.Header.Set(header, value); return r }
	credential := func(treasury string, life time.Duration) *http.Request {
		return with(h.plain("balance", ""), "Authorization", wire.NewCredential(exchange, treasury, time.Now().Add(life)).Header())
	}
	good, address := pay("a", 1000), h.Charter().Address()
	huge := good + strings.Repeat(" ", request.MaxBody)
	chunked := h.submission(exchange, "", huge)
	chunked.ContentLength = -1
	elsewhere := h.submission(exchange, "", good)
	elsewhere.URL.Path = wire.Prefix + apitest.Address(1) + "/withdrawals"

	h.refused(h.plain("withdrawals", good), 401, request.CodeBadSignature, wire.HeaderKey)
	h.leftOpen(with(h.submission(exchange, "", good), wire.HeaderSignature, "00"), 401, request.CodeBadSignature, wire.HeaderSignature)
	h.leftOpen(with(h.submission(shop, "", good), wire.HeaderKey, hex.EncodeToString(exchange[32:])), 401, request.CodeBadSignature, "signature")
	h.leftOpen(h.submission(stranger, "", good), 403, request.CodeKeyNotListed, "key")
	h.leftOpen(h.submission(operator, "", good), 403, request.CodeKeyNotListed, "key")
	h.refused(h.submission(exchange, "", good[:30]), 400, request.CodeMalformed, "body")
	h.refused(h.submission(exchange, "", huge), 413, request.CodeTooLarge, "body")
	h.refused(chunked, 413, request.CodeTooLarge, "body")
	h.leftOpen(h.submission(exchange, "?wiat=confirmed", good), 400, request.CodeMalformed, "query")
	h.leftOpen(h.submission(exchange, "?wait=paid", good), 400, request.CodeMalformed, "wait")
	h.leftOpen(h.submission(exchange, "?timeout_ms=60001", good), 400, request.CodeMalformed, "timeout_ms")
	h.leftOpen(h.submission(exchange, "?receipts=yes", good), 400, request.CodeMalformed, "receipts")
	h.leftOpen(h.submission(exchange, "s", good), 404, request.CodeNotFound, "path")
	h.leftOpen(elsewhere, 503, request.CodeUnavailable, "treasury")
	h.refused(h.plain("balance", "{}"), 404, request.CodeNotFound, "path")

	for _, rt := range routes {
		if rt.method == http.MethodGet && rt.path != "charter" && rt.path != "barred" && rt.path != "eras" {
			h.refused(h.plain(rt.path, ""), 401, request.CodeBadCredential, "Authorization")
			h.refused(h.read(stranger, rt.path, ""), 403, request.CodeUnknownRequester, "key")
		}
	}
	h.refused(h.plain("status", `{"ids":["a"]}`), 401, request.CodeBadCredential, "Authorization")
	h.refused(credential(address, -time.Minute), 401, request.CodeBadCredential, "Authorization")
	h.refused(credential(address, 25*time.Hour), 401, request.CodeBadCredential, "Authorization")
	h.refused(credential(apitest.Address(1), time.Hour), 401, request.CodeBadCredential, "Authorization")
	h.refused(h.read(exchange, "status", ""), 400, request.CodeMalformed, "id")
	h.refused(h.read(exchange, "status", `{"ids":["a",""]}`), 400, request.CodeInvalidID, "ids")
	h.refused(h.read(exchange, "status", `{"id":"a"}`), 400, request.CodeMalformed, "body")
	h.refused(h.read(exchange, "status", `{"ids":[`+strings.Repeat(`"a",`, wire.MaxIDs)+`"a"]}`), 413, request.CodeTooLarge, "ids")
	h.refused(h.read(exchange, "withdrawals?limit=0", ""), 400, request.CodeMalformed, "limit")
	h.refused(h.read(exchange, "events?status=confirmed,paid", ""), 400, request.CodeMalformed, "status")
	h.refused(h.plain("approvals", `{"approval":"AAAA"}`), 400, request.CodeInvalidApproval, "approval")
	h.refused(h.approval(0, charter.Change{Action: charter.Resume}, time.Now().Add(-time.Hour)), 400, request.CodeInvalidApproval, "approval")

	h.expect(h.read(exchange, "status?id=a", ""), "a unknown") // none of that used up the id
}

func TestAPauseWorksWhateverTheClocksSay(t *testing.T) {
	h := start(t)
	for member := range h.Charter().Needs(charter.Pause) {
		ok[struct{}](h, h.approval(member, charter.Change{Action: charter.Pause}, time.Now().Add(-time.Hour)))
	}
	if !ok[wire.Rules](h, h.read(operator, "rules", "")).Paused {
		t.Error("votes that are out of date did not pause payouts")
	}
}

func TestRequestersReadOnlyTheirOwn(t *testing.T) {
	h := start(t)
	h.expect(h.submission(exchange, "?wait=confirmed", pay("a", 1000, "b", 1000, "c", apitest.MaxAmount+1)), "a confirmed", "b confirmed", "c refused amount_limit")
	h.expect(h.submission(shop, "?wait=confirmed", pay("a", 2000)), "a confirmed")
	h.expect(h.read(shop, "status?id=b", ""), "b unknown")
	h.expect(h.read(operator, "status?id=b&requester=exchange", ""), "b confirmed")
	h.refused(h.read(operator, "status?id=b", ""), 400, request.CodeMalformed, "requester")
	for _, path := range []string{"status?id=b&", "withdrawals?", "events?", "confirmations?"} {
		h.refused(h.read(shop, path+"requester=exchange", ""), 403, request.CodeForbidden, "requester")
	}
	list := func(key ed25519.PrivateKey, query string) (all []wire.Result) {
		for page := (wire.Page{More: true}); page.More; all = append(all, page.Results...) {
			page = ok[wire.Page](h, h.read(key, fmt.Sprintf("withdrawals?limit=2&after=%d%s", page.Next, query), ""))
		}
		return all
	}
	h.same(list(shop, ""), "a confirmed")
	h.same(list(exchange, "&status=refused"), "c refused amount_limit")
	h.same(list(operator, ""), "a confirmed", "b confirmed", "c refused amount_limit", "a confirmed")

	policy := h.Charter().Policy
	policy.Requesters = append(slices.Clone(policy.Requesters), charter.Requester{Name: "zoo", Key: operator.Public().(ed25519.PublicKey)})
	h.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	h.same(list(operator, ""))
	h.same(list(operator, "&requester=*"), "a confirmed", "b confirmed", "c refused amount_limit", "a confirmed")
	h.refused(h.read(shop, "withdrawals?requester=*", ""), 403, request.CodeForbidden, "requester")
}

func TestEvents(t *testing.T) {
	h := start(t)
	before := ok[wire.Balance](h, h.read(exchange, "balance", ""))
	if before.Balance != 200*apitest.MaxAmount {
		t.Errorf("got %+v", before)
	}
	live := h.follow(h.read(exchange, "events", ""))
	if e := live(); e.Cursor == nil || *e.Cursor != before.Cursor {
		t.Fatalf("got %+v, want the cursor %d", e, before.Cursor)
	}
	h.expect(h.submission(shop, "?wait=confirmed", pay("other", 1000)), "other confirmed")
	h.expect(h.submission(exchange, "?wait=confirmed", pay("a", 1000)), "a confirmed")
	h.Deposit(1, 777_777)
	end := ok[wire.Balance](h, h.read(exchange, "balance", "")).Cursor
	check := func(next func() wire.Event, want ...string) {
		t.Helper()
		var got []string
		for e := next(); e.Cursor == nil || *e.Cursor < end; e = next() {
			if e.Request != nil {
				got = append(got, e.Request.ID+" "+e.Request.Status.String())
			} else if e.Deposit != nil {
				got = append(got, fmt.Sprint(e.Deposit.Amount))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	from := fmt.Sprintf("events?after=%d", before.Cursor)
	check(live, "a received", "a committed", "a submitted", "a confirmed", "777777")
	check(h.follow(h.read(operator, from+"&status=confirmed&deposits=false&requester=*", "")), "other confirmed", "a confirmed")
	check(h.follow(h.read(shop, from+"&status=none", "")), "777777")
	h.refused(h.read(exchange, fmt.Sprintf("events?after=%d", end+1), ""), 400, request.CodeCursorAhead, "after")
	h.Expire()
	h.refused(h.read(exchange, from, ""), 410, request.CodeCursorExpired, "after")
}

func TestRemovedRequesterLosesAccess(t *testing.T) {
	h := start(t)
	remembered := h.read(shop, "health", "")
	if !ok[wire.Health](h, remembered).Ready {
		t.Error("not ready")
	}
	next := h.follow(h.read(shop, "events", ""))
	policy := h.Charter().Policy
	policy.Requesters = slices.DeleteFunc(slices.Clone(policy.Requesters), func(r charter.Requester) bool { return r.Name == "shop" })
	change := charter.Change{Action: charter.SetPolicy, Version: ok[wire.Rules](h, h.read(operator, "rules", "")).Version, Policy: &policy}
	for member := range 5 {
		if rules := ok[wire.Rules](h, h.read(shop, "rules", "")); member > 0 && len(rules.Pending[0].ApprovedBy) != member {
			t.Fatalf("after %d approvals: %+v", member, rules)
		}
		ok[struct{}](h, h.approval(member, change, time.Now().Add(time.Hour)))
	}
	h.refused(remembered, 403, request.CodeUnknownRequester, "key")
	h.leftOpen(h.submission(shop, "", pay("a", 1000)), 403, request.CodeKeyNotListed, "key")
	e := next()
	for e.Error == nil {
		e = next()
	}
	if e.Error.Code != request.CodeUnknownRequester {
		t.Errorf("the stream ended with %+v", e.Error)
	}
}

// An operator's key stays good whatever the policy says, so only the change of its name can end the stream.
func TestAStreamEndsWhenItsReaderBecomesSomeoneElse(t *testing.T) {
	h := start(t)
	policy := h.Charter().Policy
	policy.Requesters = append(slices.Clone(policy.Requesters), charter.Requester{Name: "zoo", Key: operator.Public().(ed25519.PublicKey)})
	next := h.follow(h.read(operator, "events?requester=*", ""))
	if e := next(); e.Error != nil {
		t.Fatalf("the stream began with %+v", e.Error)
	}
	h.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	ok[wire.Results](h, h.submission(shop, "", pay("a", 1000)))
	e := next()
	for e.Error == nil && e.Request == nil {
		e = next()
	}
	if e.Error == nil || e.Error.Code != request.CodeUnavailable || e.Error.Field != "key" {
		t.Errorf("the stream went on with %+v", e)
	}
}

// scripted is a group whose Submit is replaced.
type scripted struct {
	Group
	submit func(*request.Batch) ([]request.Answer, error)
}

func (s scripted) Submit(_ context.Context, b *request.Batch) ([]request.Answer, error) {
	return s.submit(b)
}

func TestUnknownOutcomes(t *testing.T) {
	h := start(t)
	for _, c := range []struct {
		err        error
		status     int
		code       request.Code
		retryAfter string
	}{
		{&request.Error{Code: request.CodeOverloaded, RetryAfter: 1500 * time.Millisecond}, 429, request.CodeOverloaded, "2"},
		{&request.Error{Code: request.CodeNoQuorum}, 503, request.CodeNoQuorum, "1"},
		{context.DeadlineExceeded, 503, request.CodeTimeout, "1"},
		{errors.New("open /secret/path: no space left"), 503, request.CodeUnavailable, "1"},
	} {
		h.served = scripted{h.Group, func(*request.Batch) ([]request.Answer, error) { return nil, c.err }}
		f, header := do[wire.Failure](h, h.submission(exchange, "", pay("a", 1000)), c.status)
		if f.Error.Code != c.code || f.Error.Final || header.Get("Retry-After") != c.retryAfter || strings.Contains(f.Error.Message, "secret") {
			t.Errorf("%v: got %+v, %v", c.err, f.Error, header)
		}
	}
}

func FuzzCredential(f *testing.F) {
	f.Add(wire.NewCredential(exchange, "treasury", time.Unix(1, 0)).Header())
	f.Fuzz(func(t *testing.T, header string) {
		if c, ok := wire.ParseCredential(header); ok {
			if again, _ := wire.ParseCredential(c.Header()); again != c {
				t.Fatalf("%v became %v", c, again)
			}
		}
	})
}

// BenchmarkSubmit is the handler's whole cost for a batch, without the network or the group.
func BenchmarkSubmit(b *testing.B) {
	const n = 200
	group := apitest.New(0)
	served := scripted{group, func(batch *request.Batch) ([]request.Answer, error) {
		answers := make([]request.Answer, len(batch.Items))
		for i, w := range batch.Items {
			answers[i].Record = request.Record{Requester: "exchange", Script: w.Script, Amount: w.Amount, Status: request.Received}
		}
		return answers, nil
	}}
	handler := Handler(func(string) (Group, bool) { return served, true })
	var text request.Body
	for i := range n {
		text.Add(fmt.Sprintf("%032x", i), apitest.Address(1), 123456)
	}
	body := string(text.Bytes())
	signature := request.Sign(exchange, group.Charter().Address(), []byte(body))
	r := httptest.NewRequest(http.MethodPost, wire.Prefix+group.Charter().Address()+"/withdrawals", strings.NewReader(body))
	r.Header.Set(wire.HeaderKey, hex.EncodeToString(exchange[32:]))
	r.Header.Set(wire.HeaderSignature, hex.EncodeToString(signature[:]))
	b.ReportAllocs()
	for b.Loop() {
		w := &httptest.ResponseRecorder{}
		r.Body = io.NopCloser(strings.NewReader(body))
		if handler.ServeHTTP(w, r); w.Code != http.StatusOK {
			b.Fatal(w.Code)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/n, "ns/item")
}

// BenchmarkResult is the cost of one event on a stream.
func BenchmarkResult(b *testing.B) {
	script, _ := bitcoin.ParseAddress(bitcoin.Regtest, apitest.Address(1))
	a := request.Answer{Record: request.Record{ID: strings.Repeat("x", 32), Requester: "exchange", Script: script, Amount: 123456, Status: request.Confirmed}}
	var out []byte
	b.ReportAllocs()
	for b.Loop() {
		out = appendResult(out[:0], dialect{network: bitcoin.Regtest}, &a)
	}
}

// shorthanded is a group that goes on without its first and third signers.
type shorthanded struct{ Group }

func (shorthanded) Silent() order.Set { return 0b101 }

func TestAnAnswerNamesTheSilentSigners(t *testing.T) {
	h := start(t)
	for want, group := range map[string]Group{"": h.Group, "5": shorthanded{h.Group}} {
		h.served = group
		_, header := do[wire.Results](h, h.submission(exchange, "", pay("w"+want, 5000)), http.StatusOK)
		if got := header.Get(wire.HeaderSilent); got != want {
			t.Errorf("the header is %q, not %q", got, want)
		}
	}
}

// distant is a group whose signers are far apart.
type distant struct{ Group }

func (distant) Reach() time.Duration { return 133 * time.Millisecond }

func TestAnAnswerSaysHowFarItsSignerIsFromTheOthers(t *testing.T) {
	h := start(t)
	for want, group := range map[string]Group{"": h.Group, "133": distant{h.Group}} {
		h.served = group
		_, header := do[wire.Results](h, h.submission(exchange, "", pay("w"+want, 5000)), http.StatusOK)
		if got := header.Get(wire.HeaderReach); got != want || want != "" && wire.ParseReach(got) != group.Reach() {
			t.Errorf("the header is %q, not %q", got, want)
		}
	}
}

// interrupted is a group whose rounds stood still for a second, until so long ago.
type interrupted struct {
	Group
	ago time.Duration
}

func (g interrupted) LatestOutage() signer.Outage {
	ended := time.Now().Add(-g.ago)
	return signer.Outage{Began: ended.Add(-time.Second), Ended: ended}
}

func TestAnAnswerTellsOfARecentOutage(t *testing.T) {
	h := start(t)
	for ago, want := range map[time.Duration]time.Duration{0: time.Second, wire.OutageNews: 0} {
		h.served = interrupted{h.Group, ago}
		_, header := do[wire.Results](h, h.submission(exchange, "", pay("w"+ago.String(), 5000)), http.StatusOK)
		if began, ended := wire.ParseOutage(header.Get(wire.HeaderOutage)); (began - ended).Round(time.Second) != want {
			t.Errorf("%v after an outage, the header is %q", ago, header.Get(wire.HeaderOutage))
		}
	}
}
