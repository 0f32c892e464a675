// Package gateway serves a group to a back end in any language: plain HTTP and JSON on loopback, and signed webhooks.
//
// Every answer and event comes through package client, so none rests on the word of fewer signers than include an
// honest one. The gateway keeps no request, and coordinates nothing: its only state is how far its webhooks have come.
//
// Start at [Gateway.Run]. The calls are in routes, and the webhooks in webhook.go.
package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/openfiles"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

const (
	transferTimeout = 10 * time.Second // to send a call, and to take an answer
	defaultTimeout  = 30 * time.Second // for the group's answer
	drainTimeout    = 5 * time.Second  // for the calls in progress at a stop
)

// livePath is for load balancers and supervisors, which must not hold a token that can spend. It tells only that the
// gateway takes calls: a restart or another gateway would mend neither the group nor the back end.
const livePath = "/v1/live"

// Gateway serves the treasury of its client, or every treasury if that is [client.All].
type Gateway struct {
	Client  *client.Client
	Token   string
	Webhook *Webhook      // nil for none
	Preview *Preview      // nil for no webhooks about unconfirmed deposits
	Frozen  *FrozenHerald // nil for none about frozen ones
	Log     *slog.Logger  // nil for the default
	Metrics net.Listener  // nil for none
}

// route is one call. It is served at /v1/PATH for the gateway's own treasury, and at /v1/treasuries/N/PATH.
type route struct {
	method, path string
	params       []string // beside timeout_ms; others are refused
	spans        bool     // it can be called for all treasuries at once
	serve        func(*call) error
}

var routes = []route{
	{http.MethodPost, "withdrawals", []string{"wait", "itemize"}, true, withdraw},
	{http.MethodGet, "withdrawals", []string{"status", "after", "limit", "since", "order", "requester"}, false, listRequests},
	{http.MethodGet, "status", []string{"id", "requester", "confirmations"}, false, lookUp},
	{http.MethodPost, "status", []string{"requester", "confirmations"}, false, lookUp},
	{http.MethodPost, "cancel", nil, false, cancel},
	{http.MethodPost, "estimate", nil, false, estimate},
	{http.MethodGet, "balance", nil, false, balance},
	{http.MethodGet, "addresses", []string{"index", "count"}, false, addresses},
	{http.MethodGet, "deposits", []string{"after", "limit"}, false, listDeposits},
	{http.MethodGet, "screened", []string{"after", "limit", "coin"}, false, listScreened},
	{http.MethodPost, "release", nil, false, release},
	{http.MethodGet, "uncredited", []string{"after", "limit", "set_aside"}, true, listUncredited},
	{http.MethodGet, "unconfirmed", nil, true, unconfirmed},
	{http.MethodGet, "events", []string{"after", "status", "deposits", "transactions", "uncredited", "requester", "without"}, true, events},
	{http.MethodGet, "treasuries", []string{"from", "limit"}, true, listTreasuries},
	{http.MethodGet, "rules", nil, false, rules},
	{http.MethodGet, "rules/history", []string{"after", "limit"}, false, rulesHistory},
	{http.MethodGet, "statement", []string{"from", "to", "after", "until", "limit", "format"}, false, statement},
	{http.MethodGet, "health", nil, true, health},
}

var (
	errNoRoute     = request.Errorf(request.CodeNotFound, "path", "no such method and path: GET /v1/openapi.yaml lists them")
	errBadToken    = request.Errorf(request.CodeBadCredential, "Authorization", "send the gateway's token as 'Authorization: Bearer TOKEN'")
	errBadTreasury = request.Errorf(request.CodeMalformed, "treasury", "name a treasury by its number")
	errOneTreasury = request.Errorf(request.CodeMalformed, "treasury", "this gateway serves many treasuries: name one, as in /v1/treasuries/7/")
)

// Run serves calls and delivers webhooks, until ctx ends or the webhooks can't go on without skipping an event.
func (g *Gateway) Run(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	s := &server{Gateway: g, token: sha256.Sum256([]byte(g.Token)), running: ctx, bills: make(chan bill)}
	s.meters = newMeters()
	for range itemizers {
		go s.fillBills()
	}
	if w := g.Webhook; w != nil {
		w.queues.reset(w.Cursor.progress, 0) // before health can ask
		group.Go(func() error { return w.run(ctx) })
	}
	if g.Metrics != nil {
		group.Go(func() error { return s.serveMetrics(ctx) })
	}
	if g.Preview != nil {
		group.Go(func() error { return g.Preview.run(ctx) })
	}
	if g.Frozen != nil {
		group.Go(func() error { return g.Frozen.run(ctx) })
	}
	web := &http.Server{Handler: s.handler(), ReadHeaderTimeout: transferTimeout, MaxHeaderBytes: request.MaxBody}
	openfiles.Watch(web)
	bounded := openfiles.Listen(listener, openfiles.ForGateway(openfiles.Limit()), cmp.Or(g.Log, slog.Default()))
	group.Go(func() error {
		if err := openfiles.Serve(web, bounded); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		_ = g.Client.Warm(ctx) // each call reports its own failure
		<-ctx.Done()
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
		defer cancel()
		if web.Shutdown(draining) != nil {
			return web.Close()
		}
		return nil
	})
	return group.Wait()
}

type server struct {
	*Gateway
	token   [sha256.Size]byte // hashes have one length, so the time of a comparison reveals nothing
	running context.Context
	bills   chan bill
	meters  meters
}

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	for _, rt := range routes {
		rt.params = append([]string{"timeout_ms"}, rt.params...)
		handle := s.meters.measure(rt, func(w http.ResponseWriter, r *http.Request) {
			if err := s.serve(w, r, rt); err != nil {
				fail(w, err)
			}
		})
		mux.HandleFunc(rt.method+" /v1/"+rt.path, handle)
		mux.HandleFunc(rt.method+" "+wire.Prefix+"{treasury}/"+rt.path, handle)
	}
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		write(w, http.StatusOK, "application/yaml", []byte(description()))
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fail(w, errNoRoute) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			// Set before any refusal, because the server reads a refused call's body too.
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTimeout))
		}
		switch {
		case r.URL.Path == livePath && (r.Method == http.MethodGet || r.Method == http.MethodHead):
			write(w, http.StatusOK, contentJSON, []byte(`{"live":true}`+"\n"))
		case s.admits(r):
			openfiles.Trust(r.Context())
			mux.ServeHTTP(w, r)
		default:
			fail(w, errBadToken)
		}
	})
}

func (s *server) admits(r *http.Request) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	given := sha256.Sum256([]byte(token))
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(given[:], s.token[:]) == 1
}

func (s *server) serve(w http.ResponseWriter, r *http.Request, rt route) error {
	number, ok := s.Client.Number(), true
	if named := r.PathValue("treasury"); named != "" {
		number, ok = request.ParseTreasury(named)
	}
	if !ok {
		return errBadTreasury
	}
	treasury, err := s.treasury(number)
	if err != nil {
		return err
	}
	if number == client.All && !rt.spans {
		return errOneTreasury
	}
	c := &call{server: s, w: w, r: r, client: treasury}
	c.params, c.bad = wire.ParseParams(r.URL.RawQuery, rt.params)
	ms := c.number("timeout_ms", uint64(defaultTimeout.Milliseconds()), 1, uint64(wire.MaxWait.Milliseconds()))
	if c.bad != nil {
		return c.bad
	}
	var cancel context.CancelFunc
	c.timeout = time.Duration(ms) * time.Millisecond
	c.ctx, cancel = context.WithTimeout(r.Context(), c.timeout)
	defer cancel()
	return rt.serve(c)
}

// treasury returns the client of a treasury that the gateway serves. It pays from no other, since no webhook would follow.
func (s *server) treasury(number uint32) (*client.Client, error) {
	if own := s.Client.Number(); own != client.All && own != number {
		return nil, request.Errorf(request.CodeForbidden, "treasury", "this gateway serves only treasury %d: start it with --treasury NAME.all for more", own)
	}
	return s.Client.Treasury(number), nil
}
