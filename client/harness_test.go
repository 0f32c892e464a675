package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

var shop = chartertest.Key("shop") // another requester

// fake is one signer: the real API in front of the shared stand-in group, with a fault.
type fake struct {
	*apitest.Group
	server  *httptest.Server
	fault   atomic.Pointer[fault]
	batches atomic.Int64
	items   atomic.Int64
	streams atomic.Int64 // open now
}

// fault is how a signer misbehaves. The zero value is a good signer.
type fault struct {
	frozen      bool
	delay       time.Duration                                  // before each acknowledgement and read
	submit      func(*request.Batch) ([]request.Answer, error) // in place of ordering the batch
	lookup      func(*request.Record)
	viewed      *apitest.Group // in place of the true group
	lookupFails error
	events      func(events []treasury.Event, cursor uint64) ([]treasury.Event, uint64)
	feed        func(position uint64, records []request.Record) (uint64, []request.Record)
}

// stall plays the signer's freeze or delay.
func (f *fake) stall(ctx context.Context) *fault {
	for f.fault.Load().frozen && sleep.For(ctx, 5*time.Millisecond) {
	}
	now := f.fault.Load()
	if now.delay > 0 {
		sleep.For(ctx, now.delay)
	}
	return now
}

func (f *fake) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	f.batches.Add(1)
	f.items.Add(int64(len(b.Items)))
	if now := f.stall(ctx); now.submit != nil {
		return now.submit(b)
	}
	return f.Group.Submit(ctx, b)
}

func (f *fake) View(ctx context.Context, read func(*plan.View) error) error {
	if now := f.stall(ctx); now.viewed != nil {
		return now.viewed.View(ctx, read)
	}
	return f.Group.View(ctx, read)
}

func (f *fake) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return f.View(ctx, read)
}

func (f *fake) ViewStatuses(ctx context.Context, read func(*plan.View) error) error {
	return f.View(ctx, read)
}

func (f *fake) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	now := f.stall(ctx)
	if now.lookupFails != nil {
		return nil, now.lookupFails
	}
	records, err := f.Group.Lookup(ctx, refs)
	for i := 0; i < len(records) && now.lookup != nil; i++ {
		now.lookup(&records[i])
	}
	return records, err
}

func (f *fake) Follow(ctx context.Context, after uint64, filter treasury.Filter, scope access.Scope, each func([]treasury.Event, uint64, bool) error) error {
	f.streams.Add(1)
	defer f.streams.Add(-1)
	return f.Group.Follow(ctx, after, filter, scope, func(events []treasury.Event, cursor uint64, behind bool) error {
		if now := f.stall(ctx); now.events != nil {
			events, cursor = now.events(events, cursor)
		}
		return each(events, cursor, behind)
	})
}

func (f *fake) Confirmations(ctx context.Context, after uint64, scope access.Scope, each func(uint64, []request.Record, bool) error) error {
	f.streams.Add(1)
	defer f.streams.Add(-1)
	return f.Group.Confirmations(ctx, after, scope, func(position uint64, records []request.Record, more bool) error {
		if now := f.stall(ctx); now.feed != nil {
			position, records = now.feed(position, records)
		}
		return each(position, records, more)
	})
}

// answering makes a submit fault that answers each item without asking the group.
func answering(edit func(*request.Answer)) func(*request.Batch) ([]request.Answer, error) {
	return func(b *request.Batch) ([]request.Answer, error) {
		answers := make([]request.Answer, len(b.Items))
		for i, w := range b.Items {
			answers[i].Record = request.Record{Requester: "exchange", ID: w.ID, Script: w.Script, Amount: w.Amount, Status: Received}
			edit(&answers[i])
		}
		return answers, nil
	}
}

func failing(e *Error) func(*request.Batch) ([]request.Answer, error) {
	return func(*request.Batch) ([]request.Answer, error) { return nil, e }
}

// harness is seven fakes behind TLS, and a client of them.
type harness struct {
	*testing.T
	*Client
	ctx    context.Context // its deadline only keeps a broken client from hanging the test
	group  *apitest.Group
	fakes  []*fake
	config Config
	sent   int
}

func start(t *testing.T, edits ...func(*Config)) *harness {
	t.Parallel()
	return serve(t, apitest.New(3000, func(c *charter.Charter) {
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "shop", Key: shop.Public().(ed25519.PublicKey)})
	}), edits...)
}

func serve(t *testing.T, group *apitest.Group, edits ...func(*Config)) *harness {
	h := &harness{T: t, group: group}
	h.config = Config{Charter: h.group.Charter(), Key: h.group.Secrets.Requester}
	for _, keys := range h.group.Secrets.Keys {
		f := &fake{Group: h.group}
		f.fault.Store(new(fault))
		f.server = httptest.NewUnstartedServer(api.Handler(func(string) (api.Group, bool) { return f, true }))
		f.server.TLS = tlsid.Server(keys.Identity)
		f.server.Config.ErrorLog = log.New(io.Discard, "", 0)
		f.server.StartTLS()
		t.Cleanup(f.kill)
		h.fakes, h.config.URLs = append(h.fakes, f), append(h.config.URLs, f.server.URL)
	}
	var cancel context.CancelFunc
	h.ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	h.Client = h.another(edits...)
	return h
}

func (f *fake) kill() {
	f.fault.Store(new(fault)) // a frozen call would keep the server open
	_ = f.server.Config.Close()
	f.server.Close()
}

func (h *harness) another(edits ...func(*Config)) *Client {
	config := h.config
	for _, edit := range edits {
		edit(&config)
	}
	c, err := New(config)
	h.must(err)
	h.Cleanup(c.Close)
	return c
}

func (h *harness) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harness) eventually(what string, holds func() bool) {
	h.Helper()
	for !holds() {
		if !sleep.For(h.ctx, 2*time.Millisecond) {
			h.Fatalf("it never happened that %s", what)
		}
	}
}

// streamer waits for the client's stream, and returns its signer.
func (h *harness) streamer() (signer int) {
	h.must(h.Warm(h.ctx))
	h.eventually("a stream opened", func() bool {
		signer = slices.IndexFunc(h.fakes, func(f *fake) bool { return f.streams.Load() > 0 })
		return signer >= 0
	})
	return signer
}

// prefer makes the client's next calls go to these signers, however quick the others are.
func (h *harness) prefer(signers ...int) { h.preferFor(100*time.Millisecond, signers) }

// insistOn is prefer for a test that needs them to be asked, however late its call leaves. They must answer.
func (h *harness) insistOn(signers ...int) { h.preferFor(time.Hour, signers) }

func (h *harness) preferFor(span time.Duration, signers []int) {
	h.router.mu.Lock()
	defer h.router.mu.Unlock()
	for i := range h.router.signers {
		s := &h.router.signers[i]
		s.shunUntil = time.Now().Add(span)
		if slices.Contains(signers, i) {
			s.shunUntil, s.down = time.Time{}, false
		}
	}
}

// neverOverdue keeps later calls from being looked up for their age. They still end with the test's time.
func (h *harness) neverOverdue() {
	ctx, cancel := context.WithCancel(context.WithoutCancel(h.ctx))
	context.AfterFunc(h.ctx, cancel)
	h.ctx = ctx
	h.book.mu.Lock()
	defer h.book.mu.Unlock()
	h.book.usual, h.book.longestTrust = time.Hour, time.Hour
}

func (h *harness) total(count func(*fake) int64) (n int64) {
	for _, f := range h.fakes {
		n += count(f)
	}
	return n
}

func withdrawal(id string, amount int64) Withdrawal {
	return Withdrawal{ID: id, Address: apitest.Address(1), Amount: amount}
}

// flight is some sends, with what each has heard.
type flight struct {
	acked atomic.Int64
	done  sync.WaitGroup
	last  []notice
}

// launch sends n fresh withdrawals.
func (h *harness) launch(n int) *flight {
	var ws []Withdrawal
	for range n {
		h.sent++
		ws = append(ws, withdrawal(fmt.Sprint("w", h.sent), 1000))
	}
	return h.launchThese(ws...)
}

func (h *harness) launchThese(ws ...Withdrawal) *flight {
	f := &flight{last: make([]notice, len(ws))}
	f.done.Add(len(ws))
	for i, w := range ws {
		calls := 0
		h.Send(h.ctx, w, func(r Result, err error) {
			if calls++; f.last[i].last || calls > 2 {
				h.Errorf("%s: a progress call too many: %+v, %v", w.ID, r, err)
			} else if err != nil || r.Status == Confirmed {
				f.last[i] = notice{result: r, err: err, last: true}
				f.done.Done()
			} else {
				f.acked.Add(1)
			}
		})
	}
	return f
}

func (h *harness) acknowledged(f *flight) {
	h.eventually("all were acknowledged", func() bool { return f.acked.Load() == int64(len(f.last)) })
}

// paid waits for a flight, which must be confirmed in truth and not just in word.
func (h *harness) paid(f *flight) {
	h.Helper()
	f.done.Wait()
	for _, n := range f.last {
		h.must(n.err)
		truth, err := h.group.Lookup(h.ctx, request.Refs("exchange", n.result.ID))
		h.must(err)
		if truth[0].Status != Confirmed || truth[0].TxID.String() != n.result.TxID {
			h.Fatalf("heard %+v, and the truth is %+v", n.result, truth[0])
		}
	}
}

func codeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
