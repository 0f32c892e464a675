package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

func TestDescriptionListsEveryRouteAndParameter(t *testing.T) {
	if err := spec().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var described, served []string
	for path, item := range spec().Paths.Map() {
		for method, op := range item.Operations() {
			var params []string
			for _, p := range op.Parameters {
				params = append(params, p.Value.Name)
			}
			described = append(described, fmt.Sprint(method, path, params))
		}
	}
	served = append(served, fmt.Sprint(http.MethodGet, livePath, []string{}))
	for _, rt := range routes {
		served = append(served, fmt.Sprint(rt.method, wire.Prefix+"{treasury}/"+rt.path, rt.params))
	}
	if slices.Sort(described); !slices.Equal(described, slices.Sorted(slices.Values(served))) {
		t.Fatalf("described %q\nserved %q", described, served)
	}
}

func TestEachItemOfABatchGetsItsOwnAnswer(t *testing.T) {
	g := newWorld(t).start(0)
	first := g.pay("withdrawals?wait=confirmed", "confirmed refused:amount_limit unknown:invalid_amount unknown:malformed unknown:forbidden confirmed",
		item("a", 1000), item("b", apitest.MaxAmount+1), item("c", 1), item("d", 1000, `,"memo":1`), item("e", 1000, `,"treasury":1`), item("f", 1000))
	if first[0].Number > first[5].Number {
		t.Errorf("the batch lost its order: %+v", first)
	}
	for i, r := range first {
		if r.ID != "abcdef"[i:i+1] {
			t.Errorf("the results lost the items' order: %+v", first)
		}
	}
	again := g.start(0).pay("treasuries/0/withdrawals?wait=submitted", "confirmed confirmed:conflict", item("a", 1000), item("f", 2000))
	if again[0].TxID != first[0].TxID || g.group.Totals().Confirmed != 2 {
		t.Errorf("a second gateway answered %+v after %+v", again[0], first[0])
	}
	if raw := get[map[string][]map[string]any](g, "status?id=a&id=c")["results"]; raw[0]["vout"] != 0.0 || raw[1]["vout"] != nil {
		t.Errorf("only a result with a txid has a vout: %v", raw)
	}
	if page := get[client.Page](g, "withdrawals?status=confirmed&limit=1"); len(page.Results) != 1 || page.Results[0].ID != "a" || !page.More {
		t.Errorf("listed %+v", page)
	}
}

func TestControlOverOnePayment(t *testing.T) {
	w := newWorld(t)
	policy := w.group.Charter().Policy
	policy.ReviewAbove, policy.Approvals = 5000, 2
	w.group.Create(&policy)
	g := w.start(2)
	short := ask[wire.Results](g, http.StatusOK, http.MethodPost, "withdrawals", `{"withdrawals":[`+item("a", 1000)+`],"if_short":"retry"}`)
	if got := outcomes(short.Results); got != "unknown:short_of_funds" {
		t.Fatalf("an empty treasury answered %s", got)
	}
	w.group.DepositTo(2, 0, 3, 1e8)
	g.pay("withdrawals?wait=confirmed", "confirmed", item("a", 1000))
	g.pay("withdrawals", "pending", item("large", 9000))
	cancelled := ask[wire.Results](g, http.StatusOK, http.MethodPost, "cancel", `{"ids":["a","large","late",""]}`)
	if got := outcomes(cancelled.Results); got != "confirmed:too_late refused:cancelled refused:cancelled unknown:invalid_id" {
		t.Errorf("the cancels answered %s", got)
	}
	g.pay("withdrawals", "refused:cancelled refused:cancelled unknown:forbidden",
		item("late", 1000), `{"id":"b","cancel":true}`, item("not a withdrawal", 1000, `,"approve":"exchange"`))
}

func TestTheBooksClose(t *testing.T) {
	g := newWorld(t).start(0)
	paid := g.pay("withdrawals?wait=confirmed&itemize=true", "confirmed confirmed", item("a", 1000), item("=b", 2000))
	if paid[0].Fee == 0 || paid[0].ConfirmedAt.IsZero() {
		t.Errorf("it answered %+v", paid[0])
	}
	if page := get[client.Page](g, "withdrawals?order=newest&since=2020-01-01&limit=1"); page.Results[0] != paid[1] {
		t.Errorf("listed %+v, and answered %+v", page, paid[1])
	}
	s := get[client.Statement](g, "statement?from=2020-01-01&after=20")
	if want := s.Opening - 3000 - paid[0].Fee - paid[1].Fee; s.Opening == 0 || s.Closing != want {
		t.Errorf("the statement is %+v, and should close at %d", s, want)
	}
	answer := g.open(http.MethodGet, "statement?format=csv&limit=2", "")
	defer func() { _ = answer.Body.Close() }()
	if text, _ := io.ReadAll(answer.Body); strings.Count(string(text), "deposit") != 2 || !strings.Contains(answer.Header.Get("Link"), "after=2&") {
		t.Errorf("the first page has %v and\n%s", answer.Header, text)
	}
	g.group.Change(charter.Change{Action: charter.Pause})
	if history := get[client.RulesHistory](g, "rules/history"); len(history.Changes) != 1 {
		t.Errorf("the history is %+v", history)
	}
}

func TestCallsThatShareALookUpGetTheirOwnFigures(t *testing.T) {
	g := newWorld(t).start(0)
	paid := g.pay("withdrawals?wait=confirmed", "confirmed unknown:invalid_amount confirmed", item("a", 1000), item("b", 1), item("c", 2000))
	s := &server{Gateway: &Gateway{Client: g.client(0)}, running: t.Context(), bills: make(chan bill, 1)}
	first, second := bill{paid[:2], make(chan []client.Result, 1)}, bill{paid[2:], make(chan []client.Result, 1)}
	s.bills <- second
	s.fill(first)
	known := get[wire.Results](g, "status?id=a&id=c").Results
	if a, c := <-first.filled, <-second.filled; !slices.Equal(a, []client.Result{known[0], paid[1]}) || !slices.Equal(c, known[1:]) {
		t.Errorf("they got %+v and %+v, and the group has %+v", a, c, known)
	}
}

func TestTimeRunningOutIsNoRefusal(t *testing.T) {
	g := newWorld(t).start(0)
	g.group.Hold(true)
	// If the first signer is late, the client asks a second, which finds the request committed.
	first := ask[wire.Results](g, http.StatusOK, http.MethodPost, "withdrawals", `{"withdrawals":[`+item("a", 1000)+`]}`).Results
	if got := outcomes(first); got != "received" && got != "committed" || first[0].Number != 1 {
		t.Fatalf("the acknowledgement is %+v", first)
	}
	for _, wait := range []string{"submitted", "confirmed"} {
		g.eventually("a wait ended with the acknowledgement and no error", func() bool {
			r := ask[wire.Results](g, http.StatusOK, http.MethodPost, "withdrawals?timeout_ms=300&wait="+wait, `{"withdrawals":[`+item("a", 1000)+`]}`).Results[0]
			return r.Error == nil && r.Number != 0 && r.Status < client.Confirmed
		})
	}
	g.down.Store(7)
	if r := g.pay("withdrawals?timeout_ms=100", "unknown:timeout", item("b", 1000)); r[0].Error.Final {
		t.Error("a timeout is final")
	}
	if h := ask[healthReport](g, http.StatusServiceUnavailable, http.MethodGet, "health?timeout_ms=100", ""); h.Ready || len(h.Problems) != 1 {
		t.Errorf("with no signer, health is %+v", h)
	}
}

func TestTwoSignersCannotMakeAnAnswer(t *testing.T) {
	w := newWorld(t)
	w.group.DepositTo(1, 3, 1, 7_000_000)
	w.start(1).pay("withdrawals?wait=confirmed", "confirmed", item("a", 700_000))
	w.lies.Store(&[2]string{`"amount":7`, `"amount":9`})
	w.down.Store(5)
	g := w.start(1)
	for _, path := range []string{"deposits?", "withdrawals?", "status?id=a&", "balance?", "rules?", "rules/history?", "statement?until=1&", "addresses?index=1&", "events?after=0&"} {
		if e := ask[wire.Failure](g, http.StatusServiceUnavailable, http.MethodGet, path+"timeout_ms=100", "").Error; e.Final {
			t.Errorf("%s failed with %+v", path, e)
		}
	}
	w.down.Store(0)
	if d, r := get[client.Deposits](g, "deposits").Deposits, get[wire.Results](g, "status?id=a").Results; d[0].Amount != 7_000_000 || r[0].Amount != 700_000 {
		t.Errorf("it passed on a lie: %+v, %+v", d, r)
	}
}

func TestOneGatewayServesManyTreasuries(t *testing.T) {
	g := newWorld(t).start(client.All)
	g.group.DepositTo(1, 5, 1, 7_000_000)
	g.pay("withdrawals?wait=confirmed", "confirmed confirmed unknown:malformed unknown:unknown_treasury",
		item("a", 1000, `,"treasury":0`), item("a", 2000, `,"treasury":1`), item("a", 3000), item("a", 4000, `,"treasury":9`))
	if r := ask[wire.Results](g, http.StatusOK, http.MethodPost, "treasuries/1/status", `{"ids":["a"]}`).Results[0]; r.Amount != 2000 || r.Treasury != 1 {
		t.Errorf("treasury 1 has %+v", r)
	}
	derived := get[map[string][]client.DepositAddress](g, "treasuries/1/addresses?index=4&count=2")["addresses"]
	if d := get[client.Deposits](g, "treasuries/1/deposits").Deposits[0]; derived[1] != (client.DepositAddress{Treasury: 1, Index: d.AddressIndex, Address: d.Address}) {
		t.Errorf("derived %+v, and the deposit is %+v", derived, d)
	}
	if page := get[client.Treasuries](g, "treasuries"); len(page.Treasuries) != 2 || !get[healthReport](g, "health").Ready {
		t.Errorf("listed %+v", page)
	}
	outlay := `{"withdrawals":[{"address":"` + apitest.Address(1) + `","amount":1000}]}`
	if e := ask[wire.Estimates](g, http.StatusOK, http.MethodPost, "treasuries/1/estimate", outlay).Estimates; e[0].Fee <= 0 {
		t.Errorf("estimated %+v", e)
	}
}

// To pay it without the check that it asks for would be worse.
func TestAnItemWithIfRepeatIsNotSent(t *testing.T) {
	newWorld(t).start(0).pay("withdrawals?wait=confirmed", "unknown:malformed confirmed", item("a", 1000, `,"if_repeat":"stop"`), item("b", 1000))
}

func TestBadCallsAreRefused(t *testing.T) {
	w := newWorld(t)
	one, all, stranger := w.start(1), w.start(client.All), w.start(0)
	stranger.token = ""
	batch := `{"withdrawals":[` + item("a", 1000) + `]}`
	for _, c := range []struct {
		g          *running
		call, body string
		status     int
		code       client.Code
	}{
		{stranger, "POST withdrawals", batch, 401, client.CodeBadCredential},
		{stranger, "GET health", "", 401, client.CodeBadCredential},
		{one, "POST treasuries/0/withdrawals", batch, 403, client.CodeForbidden},
		{one, "GET treasuries/all/events", "", 403, client.CodeForbidden},
		{one, "GET treasuries", "", 403, client.CodeForbidden},
		{one, "GET treasuries/01/balance", "", 400, client.CodeMalformed},
		{all, "GET balance", "", 400, client.CodeMalformed},
		{one, "DELETE withdrawals", "", 404, client.CodeNotFound},
		{one, "POST withdrawals?wait=refused", batch, 400, client.CodeMalformed},
		{one, "POST withdrawals?until=confirmed", batch, 400, client.CodeMalformed},
		{one, "POST withdrawals", batch[1:], 400, client.CodeMalformed},
		{one, "POST withdrawals", batch + strings.Repeat(" ", 256<<10), 413, client.CodeTooLarge},
		{one, "GET status", "", 400, client.CodeMalformed},
		{one, "GET status?id=%01", "", 400, client.CodeInvalidID},
		{one, "GET deposits?limit=1001", "", 400, client.CodeMalformed},
		{one, "GET statement?from=yesterday", "", 400, client.CodeMalformed},
		{one, "GET withdrawals?order=new", "", 400, client.CodeMalformed},
		{one, "GET addresses", "", 400, client.CodeMalformed},
		{one, "GET addresses?index=5&count=2", "", 404, client.CodeNotFound},
		{one, "GET events?after=99999", "", 400, client.CodeCursorAhead},
	} {
		method, path, _ := strings.Cut(c.call, " ")
		if e := ask[wire.Failure](c.g, c.status, method, path, c.body).Error; e.Code != c.code {
			t.Errorf("%s failed with %+v, want %s", c.call, e, c.code)
		}
	}
	if totals := w.group.Totals(); totals.Received+totals.Refused != 0 {
		t.Errorf("a refused call reached the group: %+v", totals)
	}
}

func TestEventsAreNumberedAndEndWithTheGateway(t *testing.T) {
	g := newWorld(t).start(client.All)
	stream := g.open(http.MethodGet, "events?status=confirmed", "")
	defer func() { _ = stream.Body.Close() }()
	g.group.DepositTo(1, 2, 1, 7_000_000)
	g.pay("treasuries/1/withdrawals?wait=confirmed", "confirmed", item("a", 1000))
	var got []client.NumberedEvent
	for lines := bufio.NewScanner(stream.Body); lines.Scan(); {
		var e client.NumberedEvent
		g.conform(spec().Components.Schemas["Event"], lines.Bytes())
		if g.must(json.Unmarshal(lines.Bytes(), &e)); e.Cursor == nil {
			got = append(got, e)
		}
		if len(got) == 2 {
			g.cancel()
		}
	}
	if len(got) != 3 || got[0].Deposit.AddressIndex != 2 || got[1].Request.ID != "a" {
		t.Fatalf("the stream had %+v", got)
	}
	if got[0].Sequence == 0 || got[1].Sequence <= got[0].Sequence || got[2].Error.Final {
		t.Errorf("the stream had %+v", got)
	}
}
