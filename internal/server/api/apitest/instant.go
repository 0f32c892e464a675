package apitest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/access"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

const (
	round      = 10 * time.Millisecond // how long an acknowledgement takes, and how often confirmations are sent
	generation = 500_000               // requests; the last two generations are remembered
	entries    = 1000                  // how many of the latest can be followed
)

// Instant is a group that confirms every request at once, with receipts, and pays none. It is for
// measuring clients at rates that no group reaches.
type Instant struct {
	*Group

	mu            sync.Mutex
	recent, older map[string]*request.Record
	ledger        [entries][]request.Record // by position
	position      uint64
}

// NewInstant returns a group with no coins.
func NewInstant() *Instant { return &Instant{Group: New(0), recent: map[string]*request.Record{}} }

// Submit acknowledges a batch, and makes it the ledger's next entry.
func (g *Instant) Submit(_ context.Context, b *request.Batch) ([]request.Answer, error) {
	time.Sleep(round)
	answers, records := make([]request.Answer, len(b.Items)), make([]request.Record, len(b.Items))
	for i, w := range b.Items {
		records[i] = request.Record{Requester: chartertest.RequesterName, ID: w.ID, Script: w.Script, Amount: w.Amount, Status: request.Received}
		records[i].Itemized = true // no plan will ever give it figures, so none are to be awaited
	}
	Prove(g.Secrets, receipt.Outcomes, 1, records, b)
	for i := range records {
		answers[i].Record = records[i]
		records[i].Status, records[i].TxID = request.Confirmed, sha256.Sum256([]byte(records[i].ID))
	}
	time.AfterFunc(round, func() { g.confirm(records) })
	return answers, nil
}

func (g *Instant) confirm(records []request.Record) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.recent) > generation {
		g.older, g.recent = g.recent, map[string]*request.Record{}
	}
	for i := range records {
		g.recent[records[i].ID] = &records[i]
	}
	g.position++
	Prove(g.Secrets, receipt.Confirmations, g.position, records)
	g.ledger[g.position%entries] = records
}

// Lookup reads recent records.
func (g *Instant) Lookup(_ context.Context, refs []request.Ref) ([]request.Record, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	records := make([]request.Record, len(refs))
	for i, ref := range refs {
		id := ref.ID
		records[i] = *cmp.Or(g.recent[id], g.older[id], &request.Record{ID: id})
	}
	return records, nil
}

// Confirmations streams from the present, whatever position is asked for.
func (g *Instant) Confirmations(ctx context.Context, _ uint64, _ access.Scope, each func(uint64, []request.Record, bool) error) error {
	g.mu.Lock()
	after := g.position
	g.mu.Unlock()
	for {
		var records []request.Record
		g.mu.Lock()
		if after < g.position {
			after = max(after, g.position-min(g.position, entries)) + 1
			records = g.ledger[after%entries]
		}
		g.mu.Unlock()
		if err := each(after, records, false); err != nil {
			return err
		}
		if records == nil && !sleep.For(ctx, round) {
			return ctx.Err()
		}
	}
}
