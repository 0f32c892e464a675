// Command instant stands in for a group that confirms every request at once and pays none, behind
// the real API over TLS. It shows what the benchmark's load side costs at rates that no group
// reaches. The audit of such a run fails, as it must. See journal/benchmark.md.
//
//	go run ./experiments/instant DIR &
//	quorate bench --dir DIR --rate 80000 --duration 160s
package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"quorate/internal/api"
	"quorate/internal/api/apitest"
	"quorate/internal/directory"
	"quorate/internal/keys"
	"quorate/internal/ledger/node"
	"quorate/internal/request"
	"quorate/internal/tlsid"
	"quorate/internal/treasury"
)

// round is how long an acknowledgement takes, and how often confirmations are sent.
const round = 10 * time.Millisecond

// generation is how many requests fill a generation. The last two are remembered.
const generation = 500_000

type group struct {
	*apitest.Group
	mu            sync.Mutex
	recent, older map[string]*request.Record
	events        []treasury.Event
	first         uint64 // the cursor before events[0]
}

func (g *group) Submit(_ context.Context, b *request.Batch) ([]request.Answer, error) {
	time.Sleep(round)
	answers, events := make([]request.Answer, len(b.Items)), make([]treasury.Event, len(b.Items))
	for i, w := range b.Items {
		r := request.Record{ID: w.ID, Script: w.Script, Amount: w.Amount, Status: request.Received}
		answers[i].Record = r
		r.Status, r.TxID = request.Confirmed, sha256.Sum256([]byte(w.ID))
		events[i].Record = r
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.events) > 2*generation {
		g.older, g.recent = g.recent, map[string]*request.Record{}
		g.events, g.first = g.events[generation:], g.first+generation
	}
	for i := range events {
		g.recent[events[i].Record.ID] = &events[i].Record
	}
	g.events = append(g.events, events...)
	return answers, nil
}

func (g *group) Lookup(_ context.Context, _ string, ids []string) ([]request.Record, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	records := make([]request.Record, len(ids))
	for i, id := range ids {
		records[i] = *cmp.Or(g.recent[id], g.older[id], &request.Record{ID: id})
	}
	return records, nil
}

func (g *group) Follow(ctx context.Context, after uint64, _ treasury.Filter, each func([]treasury.Event, uint64) error) error {
	for ctx.Err() == nil {
		g.mu.Lock()
		after = min(max(after, g.first), g.first+uint64(len(g.events)))
		events := g.events[after-g.first:]
		g.mu.Unlock()
		after += uint64(len(events))
		if err := each(events, after); err != nil {
			return err
		}
		time.Sleep(round)
	}
	return ctx.Err()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	dir, g := os.Args[1], &group{Group: apitest.New(1), recent: map[string]*request.Record{}, events: make([]treasury.Event, 0, 3*generation)}
	ledger := must(node.Open(node.Config{Dir: filepath.Join(dir, "ledger")}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t := &directory.Treasury{
		Name: "instant", Charter: g.Charter(), CharterFile: "charter.toml",
		Ledger: directory.Endpoint{Address: listener.Addr().String()},
	}
	handler := api.Handler(func(string) (api.Group, bool) { return g, true })
	for _, k := range g.Secrets.Keys {
		l := must(tls.Listen("tcp", "127.0.0.1:0", tlsid.Server(k.Identity)))
		t.Signers = append(t.Signers, directory.Signer{Peer: l.Addr().String(), API: "https://" + l.Addr().String()})
		go func() { log.Fatal(http.Serve(l, handler)) }()
	}
	must(0, errors.Join(
		t.Charter.Save(filepath.Join(dir, t.CharterFile)),
		keys.SaveKey(filepath.Join(dir, directory.RequesterFile), g.Secrets.Requester, keys.Plain()),
		(&directory.Directory{Treasuries: []*directory.Treasury{t}}).Save(filepath.Join(dir, directory.FileName)),
	))
	log.Fatal(ledger.Serve(context.Background(), listener))
}
