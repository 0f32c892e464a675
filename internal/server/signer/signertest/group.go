// Package signertest runs a 5-of-7 group in the test's own process, with real disks, links, APIs and
// a real ledger node, all on loopback.
package signertest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/peer"
	"quorate/internal/server/signer"
)

const (
	// Size is the number of members.
	Size = 7
	// ByVector is how many members, from the first, have vector signing turned on.
	ByVector = 4
	// patience only ends a test that hangs.
	patience = time.Minute
)

// Group is a running group. Its methods fail the test if they can't do their work.
type Group struct {
	*chartertest.Group
	Ledger   *Ledger
	Networks [Size]*peer.Network
	Links    *faults.Network // lies between the members
	Dirs     [Size]string
	Client   *client.Client
	Alarms   [Size]ecdsa.Alarm

	t       *testing.T
	urls    []string
	signers [Size]atomic.Pointer[signer.Signer]
	logs    [Size]log
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Start founds a funded group, and starts all its members but those that the test plays itself.
// Run one group at a time: each member budgets open files as if it had the process to itself.
func Start(t *testing.T, played ...int) *Group { return start(t, func(*Group, int) {}, played...) }

// Founders returns the charter and the keys of the group that [Start] runs.
func Founders() *chartertest.Group {
	return chartertest.New(5, Size, func(c *charter.Charter) { c.PlanVersion = treasury.Version })
}

// start calls founded for each folder, before its signer runs.
func start(t *testing.T, founded func(g *Group, member int), played ...int) *Group {
	g := &Group{Group: Founders(), Links: faults.NewNetwork(), t: t}
	t.Cleanup(g.Links.Close)
	g.Ledger = startLedger(t, g.Charter.Wallet().Script())
	for i := range Size {
		g.Networks[i], g.Dirs[i] = must(peer.Listen("127.0.0.1:0", nil)), t.TempDir()
		server := httptest.NewServer(api.Handler(func(string) (api.Group, bool) { return g.Signer(i), g.Signer(i) != nil }))
		t.Cleanup(func() { _, _ = server.Config.Close(), g.Networks[i].Close() })
		g.urls = append(g.urls, server.URL)
	}
	honest := order.Everyone(Size)
	for _, i := range played {
		honest = honest.Without(i)
	}
	for i := range honest.All() {
		must(0, signer.Found(t.Context(), g.Dirs[i], g.Charter, signer.Founding{Ledger: g.Ledger.seenBy(i)}))
		founded(g, i)
		g.Run(i)
	}
	g.NewClient()
	g.Await("the signers are ready and funded", honest, func(h signer.Health) bool { return h.Ready && h.Summary.Coins > 0 })
	return g
}

// NewClient gives the group a client that remembers nothing.
func (g *Group) NewClient() { g.Client = g.ClientOf(g.Requester) }

// ClientOf returns a new client that has a key.
func (g *Group) ClientOf(key ed25519.PrivateKey) *client.Client {
	c := must(client.New(client.Config{Charter: g.Charter, URLs: g.urls, Key: key}))
	g.t.Cleanup(c.Close)
	return c
}

// Endpoints returns the addresses that a member dials.
func (g *Group) Endpoints(from int) (endpoints []string) {
	for to, n := range g.Networks {
		endpoints = append(endpoints, must(g.Links.Route(from, to, n.Addr())))
	}
	return endpoints
}

// Run starts a member's signer on whatever its folder holds.
func (g *Group) Run(i int) {
	endpoints := g.Endpoints(i)
	s := must(signer.Start(signer.Config{
		Committee: g.Committee, Keys: g.Keys[i], Dir: g.Dirs[i], Network: g.Networks[i], Endpoints: func(*charter.Committee) []string { return endpoints },
		Ledger: g.Ledger.seenBy(i), Log: slog.New(slog.NewTextHandler(&g.logs[i], nil)),
		VectorSigning: i < ByVector, SigningAlarm: &g.Alarms[i],
	}))
	g.t.Cleanup(func() { _ = s.Stop() })
	g.signers[i].Store(s)
}

// Signer returns a member's latest signer, or nil if it never had one.
func (g *Group) Signer(i int) *signer.Signer { return g.signers[i].Load() }

// Context returns one that ends only if the test hangs.
func (g *Group) Context() context.Context {
	ctx, cancel := context.WithTimeout(g.t.Context(), patience)
	g.t.Cleanup(cancel)
	return ctx
}

// Withdraw returns once a withdrawal has reached a status.
func (g *Group) Withdraw(id string, until client.Status) client.Result {
	g.t.Helper()
	result, err := g.Client.Withdraw(g.Context(), client.Withdrawal{ID: id, Address: apitest.Address(1), Amount: 5000}, until)
	if err != nil {
		g.t.Fatalf("withdrawal %s: %v", id, err)
	}
	return result
}

// Pay returns how long one withdrawal took to be confirmed.
func (g *Group) Pay(id string) time.Duration {
	g.t.Helper()
	began := time.Now()
	g.Withdraw(id, client.Confirmed)
	return time.Since(began).Round(time.Millisecond)
}

// Await returns once the health of each of some members has been as wanted.
func (g *Group) Await(what string, members order.Set, wanted func(signer.Health) bool) {
	g.t.Helper()
	ctx := g.Context()
	for i := range members.All() {
		for h := g.Signer(i).Health(); !wanted(h); h = g.Signer(i).Health() {
			if ctx.Err() != nil {
				g.t.Fatalf("still waiting until %s: %+v", what, h)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// Logged returns how often a text is in a member's log.
func (g *Group) Logged(i int, text string) int {
	g.logs[i].mu.Lock()
	defer g.logs[i].mu.Unlock()
	return strings.Count(g.logs[i].text.String(), text)
}

type log struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *log) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}
