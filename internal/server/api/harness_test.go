package api

import (
	"bufio"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

var (
	exchange = chartertest.Key(chartertest.RequesterName)
	shop     = chartertest.Key("shop")
	stranger = chartertest.Key("stranger")
	operator = chartertest.Key("signer3")
)

// harness is one signer's API in front of a stand-in group.
type harness struct {
	*testing.T
	*apitest.Group
	served  Group // what the handler finds; a test may wrap the group
	handler http.Handler
	url     string
}

// unserved returns a harness whose handler is on no socket.
func unserved(t *testing.T, edits ...func(*charter.Charter)) *harness {
	h := &harness{T: t, Group: apitest.New(100, func(c *charter.Charter) {
		c.PlanVersion = 3 // the first whose batches need no tag
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "shop", Key: shop.Public().(ed25519.PublicKey)})
		for _, edit := range edits {
			edit(c)
		}
	})}
	h.served = h.Group
	h.handler = Handler(func(address string) (Group, bool) { return h.served, address == h.Charter().Address() })
	h.url = wire.Prefix + h.Charter().Address() + "/"
	return h
}

func start(t *testing.T, edits ...func(*charter.Charter)) *harness {
	h := unserved(t, edits...)
	server := httptest.NewServer(h.handler)
	t.Cleanup(server.Close)
	h.url = server.URL + h.url
	return h
}

func (h *harness) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// plain makes a call with no credentials: a POST if there is a body.
func (h *harness) plain(path, body string) *http.Request {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	r, err := http.NewRequestWithContext(h.Context(), method, h.url+path, strings.NewReader(body))
	h.must(err)
	r.Header.Set("Content-Type", "application/json")
	return r
}

func (h *harness) read(key ed25519.PrivateKey, path, body string) *http.Request {
	r := h.plain(path, body)
	r.Header.Set("Authorization", wire.NewCredential(key, h.Charter().ReadAudience(), time.Now().Add(time.Hour)).Header())
	return r
}

func (h *harness) submission(key ed25519.PrivateKey, query, body string) *http.Request {
	if c := h.Charter(); !c.Bound() {
		body = string(request.AppendTag([]byte(body), c.Fingerprint()))
	}
	r := h.plain("withdrawals"+query, body)
	signature := request.Sign(key, h.Charter().Audience(), []byte(body))
	r.Header.Set(wire.HeaderKey, hex.EncodeToString(key[32:]))
	r.Header.Set(wire.HeaderSignature, hex.EncodeToString(signature[:]))
	return r
}

// pay writes a body from pairs of id and amount.
func pay(pairs ...any) string {
	var items []string
	for ; len(pairs) > 0; pairs = pairs[2:] {
		items = append(items, fmt.Sprintf(`{"id":%q,"address":%q,"amount":%v}`, pairs[0], apitest.Address(1), pairs[1]))
	}
	return `{"withdrawals":[` + strings.Join(items, ",") + `]}`
}

// do makes a call that must get this HTTP status, and decodes the answer strictly.
func do[T any](h *harness, r *http.Request, status int) (v T, header http.Header) {
	h.Helper()
	answer, err := http.DefaultClient.Do(r)
	h.must(err)
	body, err := io.ReadAll(answer.Body)
	h.must(err)
	h.must(answer.Body.Close())
	if answer.StatusCode != status {
		h.Fatalf("%s: got %d %s, want %d", r.URL, answer.StatusCode, body, status)
	}
	conform(h.T, r, answer, body)
	h.must(json.Unmarshal(body, &v, json.RejectUnknownMembers(true)))
	return v, answer.Header
}

func ok[T any](h *harness, r *http.Request) T {
	h.Helper()
	v, _ := do[T](h, r, http.StatusOK)
	return v
}

// expect makes a call and compares its results in brief, as "id status retry code".
func (h *harness) expect(r *http.Request, want ...string) []wire.Result {
	h.Helper()
	results := ok[wire.Results](h, r).Results
	h.same(results, want...)
	return results
}

func (h *harness) same(results []wire.Result, want ...string) {
	h.Helper()
	var got []string
	for _, r := range results {
		brief := r.ID + " " + r.Status.String()
		if r.Retry {
			brief += " retry"
		}
		if r.Error != nil {
			brief += " " + string(r.Error.Code)
		}
		got = append(got, brief)
	}
	if strings.Join(got, "; ") != strings.Join(want, "; ") {
		h.Fatalf("got %q, want %q", got, want)
	}
}

// refused makes a call that must get a final error.
func (h *harness) refused(r *http.Request, status int, code request.Code, field string) {
	h.Helper()
	h.failed(r, status, wire.Error{Code: code, Field: field, Final: true})
}

// leftOpen makes a call that must get an error that is not final.
func (h *harness) leftOpen(r *http.Request, status int, code request.Code, field string) {
	h.Helper()
	h.failed(r, status, wire.Error{Code: code, Field: field})
}

func (h *harness) failed(r *http.Request, status int, want wire.Error) {
	h.Helper()
	f, _ := do[wire.Failure](h, r, status)
	if f.Error.Code != want.Code || f.Error.Field != want.Field || f.Error.Final != want.Final {
		h.Errorf("%s: got %+v, want %+v", r.URL, f.Error, want)
	}
}

// follow opens a stream of events, and returns a function that reads its next line.
func (h *harness) follow(r *http.Request) func() wire.Event {
	return lines[wire.Event](h, r, "Event")
}

// lines opens a stream whose lines have the given schema.
func lines[T any](h *harness, r *http.Request, schema string) func() T {
	h.Helper()
	answer, err := http.DefaultClient.Do(r)
	h.must(err)
	h.Cleanup(func() { _ = answer.Body.Close() })
	if answer.StatusCode != http.StatusOK {
		h.Fatalf("%s: got %d", r.URL, answer.StatusCode)
	}
	text := bufio.NewReader(answer.Body)
	return func() (v T) {
		h.Helper()
		line, err := text.ReadBytes('\n')
		h.must(err)
		conformLine(h.T, schema, line)
		h.must(json.Unmarshal(line, &v, json.RejectUnknownMembers(true)))
		return v
	}
}

func (h *harness) approval(member int, change charter.Change, expires time.Time) *http.Request {
	a, err := h.Committee().Approve(h.Secrets.Keys[member].Identity, change, expires)
	h.must(err)
	body, err := json.Marshal(wire.Approval{Approval: a.Append(nil)})
	h.must(err)
	return h.plain("approvals", string(body))
}
