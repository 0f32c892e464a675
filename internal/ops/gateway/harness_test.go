package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/go-json-experiment/json"

	"quorate/client"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

const token = "0123456789abcdef"

// world is seven real APIs in front of one stand-in group.
type world struct {
	*testing.T
	group  *apitest.Group
	urls   []string
	key    ed25519.PrivateKey        // of the next gateway
	roll   int                       // its Config.RollCall
	lies   atomic.Pointer[[2]string] // the first two signers say the second text in place of the first
	lied   atomic.Int64
	allLie atomic.Bool                         // and not only the first two
	before atomic.Pointer[func(*http.Request)] // runs before each call is served
	down   atomic.Int64                        // so many signers fail, counted from the last
}

func newWorld(t *testing.T) *world { return worldOf(t, apitest.New(20)) }

func worldOf(t *testing.T, group *apitest.Group) *world {
	t.Parallel()
	w := &world{T: t, group: group}
	w.key = w.group.Secrets.Requester
	policy := w.group.Charter().Policy
	policy.Addresses = 5
	w.group.Create(&policy)
	for i := range 7 {
		signer := api.Handler(func(string) (api.Group, bool) { return w.group, true })
		s := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if i >= 7-int(w.down.Load()) {
				panic(http.ErrAbortHandler)
			} else if i < 2 || w.allLie.Load() {
				rw = liar{rw, w}
			}
			if before := w.before.Load(); before != nil {
				(*before)(r)
			}
			signer.ServeHTTP(rw, r)
		}))
		t.Cleanup(func() { _ = s.Config.Close() })
		w.urls = append(w.urls, s.URL)
	}
	return w
}

type liar struct {
	http.ResponseWriter
	world *world
}

func (l liar) Unwrap() http.ResponseWriter { return l.ResponseWriter }

func (l liar) WriteHeader(status int) {
	l.Header().Del("Content-Length") // a lie may be longer than the truth
	l.ResponseWriter.WriteHeader(status)
}

func (l liar) Write(p []byte) (int, error) {
	if lie := l.world.lies.Load(); lie != nil && bytes.Contains(p, []byte(lie[0])) {
		l.world.lied.Add(1)
		p = bytes.ReplaceAll(p, []byte(lie[0]), []byte(lie[1]))
	}
	return l.ResponseWriter.Write(p)
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for start := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			w.Fatalf("it never happened that %s", what)
		}
	}
}

func (w *world) client(treasury uint32) *client.Client {
	c, err := client.New(client.Config{Charter: w.group.Charter(), Treasury: treasury, URLs: w.urls, Key: w.key, RollCall: w.roll})
	w.must(err)
	w.Cleanup(c.Close)
	return c
}

// running is a gateway that serves.
type running struct {
	*world
	url, token string
	ended      func() error
	cancel     func()
}

func (w *world) start(treasury uint32) *running {
	return w.run(&Gateway{Client: w.client(treasury), Token: token})
}

func (w *world) run(g *Gateway) *running {
	ctx, cancel := context.WithCancel(w.Context())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	w.must(err)
	r := &running{w, "http://" + listener.Addr().String() + "/v1/", token, sync.OnceValue(func() error { return g.Run(ctx, listener) }), cancel}
	go func() { _ = r.ended() }()
	w.Cleanup(func() { _ = r.stop() })
	return r
}

func (g *running) stop() error {
	g.cancel()
	return g.ended()
}

func (g *running) open(method, path, body string) *http.Response {
	g.Helper()
	r, err := http.NewRequestWithContext(g.Context(), method, g.url+path, strings.NewReader(body))
	g.must(err)
	r.Header.Set("Authorization", "Bearer "+g.token)
	r.Close = true
	answer, err := http.DefaultClient.Do(r)
	g.must(err)
	return answer
}

var spec = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData([]byte(description()))
	if err != nil {
		panic(err)
	}
	return doc
})

var callOfPath = regexp.MustCompile(`^(?:treasuries/\w+/)?([^?]*)`)

// ask makes a call, and holds its answer to the description.
func ask[T any](g *running, status int, method, path, body string) (got T) {
	g.Helper()
	answer := g.open(method, path, body)
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(answer.Body)
	if g.must(err); answer.StatusCode != status {
		g.Fatalf("%s %s answered %d: %s", method, path, answer.StatusCode, text)
	}
	g.must(json.Unmarshal(text, &got))
	if item := spec().Paths.Value(wire.Prefix + "{treasury}/" + callOfPath.FindStringSubmatch(path)[1]); status == http.StatusOK {
		g.conform(item.GetOperation(method).Responses.Status(status).Value.Content[contentJSON].Schema, text)
	}
	return got
}

func (w *world) conform(schema *openapi3.SchemaRef, text []byte) {
	var v any
	if err := json.Unmarshal(text, &v); err != nil {
		w.Errorf("%s: %v", text, err)
	} else if err := schema.Value.VisitJSON(v); err != nil {
		w.Errorf("%s is not as described: %v", text, err)
	}
}

func get[T any](g *running, path string) T {
	g.Helper()
	return ask[T](g, http.StatusOK, http.MethodGet, path, "")
}

func item(id string, amount int64, more ...string) string {
	return fmt.Sprintf(`{"id":%q,"address":%q,"amount":%d%s}`, id, apitest.Address(1), amount, strings.Join(more, ""))
}

// pay posts a batch, and expects each result's status and code.
func (g *running) pay(path, want string, items ...string) []client.Result {
	g.Helper()
	results := ask[wire.Results](g, http.StatusOK, http.MethodPost, path, `{"withdrawals":[`+strings.Join(items, ",")+`]}`).Results
	if got := outcomes(results); got != want {
		g.Fatalf("%s answered %q, want %q", path, got, want)
	}
	return results
}

func outcomes(results []client.Result) string {
	var words []string
	for _, r := range results {
		if words = append(words, r.Status.String()); r.Error != nil {
			words[len(words)-1] += ":" + string(r.Error.Code)
		}
	}
	return strings.Join(words, " ")
}
