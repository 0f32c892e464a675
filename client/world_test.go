package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

// world is a client and seven signers with no sockets, on a clock that moves only when all wait. Its
// group has a past: "old" was paid and can no longer be proved, "paid" and "no" still can.
type world struct {
	*testing.T
	group      *apitest.Group
	client     *Client
	handler    http.Handler
	tamper     tamper
	beforeView func()

	mu    sync.Mutex
	asked map[string][]int // by path: the signer of each call
}

// tamper returns what a signer sends in place of a line. It is the rank-th signer to be asked for
// that path.
type tamper func(path string, rank int, line []byte) []byte

func calmly(t *testing.T, tamper tamper, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, group: apitest.New(30), tamper: tamper, asked: map[string][]int{}}
		w.beforeView = func() { w.group.Deposit(0, 0) } // so that no two reads have the same epoch
		w.handler = api.Handler(func(string) (api.Group, bool) { return restless{w.group, w}, true })
		w.submit(withdrawal("old", 1000))
		w.group.Forget()
		w.submit(withdrawal("paid", 1000), withdrawal("no", apitest.MaxAmount+1))
		w.client = w.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: true})
		test(w)
	})
}

type restless struct {
	*apitest.Group
	w *world
}

func (g restless) View(ctx context.Context, read func(*plan.View) error) error {
	g.w.beforeView()
	return g.Group.View(ctx, read)
}

func (g restless) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (g restless) ViewStatuses(ctx context.Context, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (w *world) connect(config Config) *Client {
	config.Charter, config.URLs = w.group.Charter(), slices.Repeat([]string{"http://localhost"}, 7)
	c, err := New(config)
	w.must(err)
	for _, e := range c.signers() {
		e.transport = wireTo{w, e.signer}
	}
	w.Cleanup(c.Close)
	return c
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) submit(ws ...Withdrawal) {
	var body request.Body
	for _, item := range ws {
		body.Add(item.ID, item.Address, bitcoin.Amount(item.Amount))
	}
	b, err := request.ParseFor(0, bitcoin.Regtest, [32]byte(w.group.Secrets.Requester[32:]), [64]byte{}, body.Bytes())
	w.must(err)
	_, err = w.group.Submit(w.Context(), b)
	w.must(err)
}

// truth returns a request as it stands.
func (w *world) truth(id string) Result {
	records, err := w.group.Lookup(w.Context(), request.Refs("exchange", id))
	w.must(err)
	return resultOf(records[0])
}

func (w *world) calls(path string) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.asked[path])
}

// rank notes a call, and returns how many other signers were asked for the path before this one was.
func (w *world) rank(path string, signer int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked[path] = append(w.asked[path], signer)
	earlier := w.asked[path][:slices.Index(w.asked[path], signer)]
	return len(slices.Compact(slices.Sorted(slices.Values(earlier))))
}

// wireTo is the transport to one signer. Those asked first answer first.
type wireTo struct {
	w      *world
	signer int
}

func (wireTo) CloseIdleConnections() {}

func (to wireTo) RoundTrip(r *http.Request) (*http.Response, error) {
	last := path.Base(r.URL.Path)
	rank := to.w.rank(last, to.signer)
	if !sleep.For(r.Context(), time.Duration(5+rank)*time.Millisecond) {
		return nil, r.Context().Err()
	}
	if r.Method == http.MethodHead { // a ping
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	body, pipe := io.Pipe()
	out := &pipedAnswer{header: http.Header{}, pipe: pipe, status: make(chan int, 1), edit: func(line []byte) []byte { return line }}
	if to.w.tamper != nil {
		out.edit = func(line []byte) []byte { return to.w.tamper(last, rank, line) }
	}
	go func() {
		to.w.handler.ServeHTTP(out, r)
		_ = pipe.Close()
	}()
	return &http.Response{StatusCode: <-out.status, Header: out.header, Body: body}, nil
}

type pipedAnswer struct {
	header http.Header
	pipe   *io.PipeWriter
	status chan int
	edit   func(line []byte) []byte
}

func (a *pipedAnswer) Header() http.Header { return a.header }
func (a *pipedAnswer) Flush()              {}

// WriteHeader leaves the status to Write, since a liar picks the one that fits its lie.
func (a *pipedAnswer) WriteHeader(int) {}

func (a *pipedAnswer) Write(p []byte) (int, error) {
	var sent []byte
	for line := range bytes.Lines(p) {
		sent = append(sent, a.edit(line)...)
	}
	status := http.StatusOK
	if bytes.HasPrefix(sent, []byte(`{"error":`)) {
		status = http.StatusBadRequest
	}
	select {
	case a.status <- status:
	default:
	}
	_, err := a.pipe.Write(sent)
	return len(p), err
}
