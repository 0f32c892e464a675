// Package floods runs real signers, with real disks, links and APIs, on loopback in this process,
// beside one member that the test plays.
package floods

import (
	"context"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/api"
	"quorate/internal/api/apitest"
	"quorate/internal/bitcoin"
	"quorate/internal/charter/chartertest"
	"quorate/internal/ledger/node"
	"quorate/internal/ledger/remote"
	"quorate/internal/order"
	"quorate/internal/peer"
	"quorate/internal/replica"
	"quorate/internal/signer"
)

const (
	size, liar = 7, 6
	coins      = 100
	// patience only ends a test that hangs.
	patience = time.Minute
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// group has six honest signers, and the links of the seventh member.
type group struct {
	*chartertest.Group
	links  *peer.Group
	parser *replica.Parser
	client *client.Client

	round atomic.Uint64 // of the latest block that the liar was sent
	asked atomic.Int64  // how many blocks it was asked for
}

func (g *group) Connected(int) {}

func (g *group) Receive(_ int, _ peer.Lane, data []byte) {
	switch m := must(g.parser.Decode(data)).(type) {
	case *order.Block:
		g.round.Store(m.Round)
	case replica.Fetch:
		g.asked.Add(int64(len(m)))
	}
}

func startLedger(t *testing.T) *remote.Client {
	ledger := must(node.Open(node.Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = ledger.Serve(t.Context(), listener) }()
	t.Cleanup(func() { _ = ledger.Close() })
	return remote.New(listener.Addr().String(), nil)
}

func start(t *testing.T) *group {
	g := &group{Group: chartertest.New(5, size)}
	g.parser = replica.NewParser(g.Charter)
	chain, script := startLedger(t), g.Charter.Wallet().Script()
	must(chain.Fund(t.Context(), script, slices.Values(slices.Repeat([]bitcoin.Amount{1e8}, coins))))
	var networks []*peer.Network
	var endpoints, urls []string
	for range size {
		n := must(peer.Listen("127.0.0.1:0", nil))
		t.Cleanup(func() { _ = n.Close() })
		networks, endpoints = append(networks, n), append(endpoints, n.Addr())
	}
	for i := range size {
		find := func(string) (api.Group, bool) { return nil, false }
		if i != liar {
			dir := t.TempDir()
			must(0, signer.Found(t.Context(), dir, g.Charter, chain.Treasury(script), nil))
			s := must(signer.Start(signer.Config{
				Charter: g.Charter, Keys: g.Keys[i], Dir: dir, Network: networks[i], Endpoints: endpoints, Ledger: chain.Treasury(script),
			}))
			t.Cleanup(func() { _ = s.Stop() })
			find = func(string) (api.Group, bool) { return s, true }
		}
		server := httptest.NewServer(api.Handler(find))
		t.Cleanup(func() { _ = server.Config.Close() })
		urls = append(urls, server.URL)
	}
	g.links = must(networks[liar].Join(g.Charter, g.Keys[liar].Identity, endpoints, g))
	g.client = must(client.New(client.Config{Charter: g.Charter, URLs: urls, Key: g.Requester}))
	t.Cleanup(g.client.Close)
	return g
}

// pay returns how long one withdrawal took to be confirmed.
func (g *group) pay(t *testing.T, id string) time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	began := time.Now()
	_, err := g.client.Withdraw(ctx, client.Withdrawal{ID: id, Address: apitest.Address(1), Amount: 5000}, client.Confirmed)
	if err != nil {
		t.Fatalf("paying %s: %v", id, err)
	}
	return time.Since(began).Round(time.Millisecond)
}
