// Package api serves the HTTP/JSON interface that requesters and operators use.
//
// Start at [Handler] and its table of routes. A call does its cheap checks first (route, key,
// room) and its costly ones after (body, signature), so a stranger costs a signer very little.
// The package keeps no state that matters: every answer comes from a [Group]. openapi.yaml
// describes the interface, and package wire holds its JSON forms.
package api

import (
	"context"
	"crypto/ed25519"
	_ "embed"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/access"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/signer"
)

// Group is one signer's part in a group. [signer.Signer] documents the methods.
type Group interface {
	Charter() *charter.Charter
	Committee() *charter.Committee
	EraEnded() bool
	Newcomers() []ed25519.PublicKey
	WaitsWithoutLedger() bool
	WalletKeys() []bitcoin.PublicKey
	Keys() *access.Keys
	Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error)
	Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error)
	Await(ctx context.Context, refs []request.Ref, want request.Status) ([]request.Record, error)
	Prove(ctx context.Context, records []request.Record) ([]receipt.Proof, error)
	View(ctx context.Context, read func(*plan.View) error) error
	ViewRules(ctx context.Context, n uint32, read func(*plan.View) error) error
	ViewStatuses(ctx context.Context, read func(*plan.View) error) error
	Follow(ctx context.Context, after uint64, f treasury.Filter, s access.Scope, each func(events []treasury.Event, cursor uint64, behind bool) error) error
	Confirmations(ctx context.Context, after uint64, s access.Scope, each func(position uint64, records []request.Record, more bool) error) error
	KeepFigures(ctx context.Context, n uint32) error
	SummaryAt(ctx context.Context, n uint32, epoch uint64) (treasury.Summary, error)
	Approve(ctx context.Context, a *charter.Approval) error
	Unburied() (*ledger.Unburied, error)
	Health() signer.Health
	TreasuryStalls(ctx context.Context, n uint32) ([]replica.Stall, error)
	Silent() order.Set
	Reach() time.Duration
	LatestOutage() signer.Outage
	Milestone() *receipt.Milestone
	Show(ctx context.Context, m *receipt.Milestone)
}

var _ Group = (*signer.Signer)(nil)

// route is one operation on a treasury.
type route struct {
	method, path string
	params       []string // the query parameters that it takes; others are refused
	serve        func(*call) error
}

var routes = []route{
	{http.MethodPost, "withdrawals", []string{"wait", "timeout_ms", "receipts"}, submit},
	{http.MethodGet, "withdrawals", []string{"requester", "status", "after", "limit", "since", "order"}, reading(listRequests)},
	{http.MethodGet, "status", []string{"requester", "id", "wait", "timeout_ms", "receipts"}, reading(statusOfQuery)},
	{http.MethodPost, "status", []string{"requester", "wait", "timeout_ms", "receipts"}, reading(statusOfBody)},
	{http.MethodGet, "balance", []string{"epoch"}, reading(balance)},
	{http.MethodGet, "events", []string{"requester", "after", "status", "deposits", "transactions", "uncredited", "numbered", "listings", "covers", "without"}, streaming(events)},
	{http.MethodGet, "confirmations", []string{"requester", "after"}, streaming(confirmations)},
	{http.MethodGet, "requester", []string{"page"}, reading(requesterName)},
	{http.MethodGet, "deposits", []string{"after", "limit"}, reading(listDeposits)},
	{http.MethodGet, "screened", []string{"after", "until", "limit", "coin"}, reading(listScreened)},
	{http.MethodGet, "uncredited", []string{"after", "limit", "set_aside"}, reading(listUncredited)},
	{http.MethodGet, "unconfirmed", nil, reading(unconfirmed)},
	{http.MethodGet, "treasuries", []string{"from", "limit"}, reading(listTreasuries)},
	{http.MethodGet, "listings", []string{"from", "limit"}, reading(listings)},
	{http.MethodGet, "rules", nil, reading(rules)},
	{http.MethodGet, "rules/history", []string{"after", "limit"}, reading(rulesHistory)},
	{http.MethodGet, "statement", []string{"from", "to", "after", "until", "limit", "format"}, reading(statement)},
	{http.MethodGet, "handover", nil, overseeing(handover)},
	{http.MethodGet, "handover/treasuries", []string{"from"}, overseeing(handoverTreasuries)},
	{http.MethodGet, "handover/requests", []string{"after"}, overseeing(handoverRequests)},
	{http.MethodGet, "unassigned", []string{"page"}, reading(unassigned)},
	{http.MethodPost, "estimate", nil, reading(estimate)},
	{http.MethodPost, "preview", nil, reading(preview)},
	{http.MethodGet, "charter", []string{"fingerprint"}, compareCharter},
	{http.MethodGet, "barred", []string{"proof", "address"}, barred},
	{http.MethodGet, "eras", []string{"after"}, eras},
	{http.MethodPost, "approvals", nil, approve},
	{http.MethodGet, "health", nil, reporting(health)},
}

// spanning lists the routes that can be called for all treasuries at once.
var spanning = []string{
	"POST status", "GET balance", "GET requester", "GET events", "GET confirmations", "GET treasuries", "GET listings",
	"GET rules", "GET rules/history", "GET eras", "GET health", "GET unconfirmed", "GET uncredited",
}

var (
	errNoRoute     = request.Errorf(request.CodeNotFound, "path", "no such method and path: GET /v1/openapi.yaml lists them")
	errBadPlace    = request.Errorf(request.CodeMalformed, "treasury", "name a treasury as ADDRESS, ADDRESS.N with N from 0 to %d, or ADDRESS.all", request.All-1)
	errOneTreasury = request.Errorf(request.CodeMalformed, "treasury", "this call is for one treasury; ADDRESS.all has only %s", strings.Join(spanning, ", "))
)

//go:embed openapi.yaml
var description []byte

// Handler serves the groups that find returns. Groups may come and go between calls.
//
// It sets its own deadlines for bodies and answers. The server should limit the time and size of
// headers, and set no ReadTimeout or WriteTimeout, which would cut off event streams.
func Handler(find func(treasuryAddress string) (Group, bool)) http.Handler {
	s := &server{find: find, lobby: lobby{parties: make(map[sender]*party)}}
	mux := http.NewServeMux()
	for _, rt := range append(slices.Clip(routes), formerRepeats) {
		mux.HandleFunc(rt.method+" "+wire.Prefix+"{treasury}/"+rt.path, func(w http.ResponseWriter, r *http.Request) {
			c := newCall(w, r)
			if err := s.serve(c, rt); err != nil {
				c.fail(err)
			}
		})
	}
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, r *http.Request) {
		newCall(w, r).write(http.StatusOK, "application/yaml", description)
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		newCall(w, r).fail(errNoRoute)
	})
	return mux
}

type server struct {
	find  func(string) (Group, bool)
	lobby lobby
	gates sync.Map // treasury address to *gate
}

func (s *server) serve(c *call, rt route) error {
	address, number, ok := wire.ParsePlace(c.r.PathValue("treasury"))
	if !ok {
		return errBadPlace
	}
	if number == request.All && !slices.Contains(spanning, rt.method+" "+rt.path) {
		return errOneTreasury
	}
	group, ok := s.find(address)
	if !ok {
		// Not final: the group may have failed here or moved, and be paying the request elsewhere.
		return request.Errorf(request.CodeUnavailable, "treasury", "this signer serves no treasury with that address now")
	}
	g, ok := s.gates.Load(address)
	if !ok {
		g, _ = s.gates.LoadOrStore(address, newGate())
	}
	c.group, c.treasury, c.charter, c.gate, c.lobby = group, number, group.Charter(), g.(*gate), &s.lobby
	if c.r.ContentLength > request.MaxBody {
		return errTooLarge
	}
	if err := c.parseQuery(rt.params); err != nil {
		return err
	}
	defer c.leave()
	return rt.serve(c)
}

// Limits on time.
const (
	transferTimeout = 10 * time.Second // to send a body, and to take an answer or a run of events
	orderTimeout    = 10 * time.Second // for the group to order a batch, an approval or a read
	defaultWait     = 30 * time.Second // for a status, when the call gives no timeout
)
