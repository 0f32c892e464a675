package apitest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"

	"quorate/internal/core/access"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

// Prove makes the records a link of a chain, has as many members attest it as a receipt needs, and
// gives each record its proof. The link also stands for the batches.
func Prove(g *chartertest.Group, chain receipt.Chain, height uint64, records []request.Record, batches ...*request.Batch) {
	v := g.Committee.NewVerifier()
	leaves := make([]receipt.Hash, len(records))
	for i := range records {
		fact := records[i].Fact()
		leaves[i] = fact.Leaf(chain)
	}
	for _, b := range batches {
		leaves = append(leaves, receipt.BatchLeaf(b.Signature))
	}
	source := &receipt.Source{Seal: receipt.Seal{Chain: chain, Height: height}, Tree: receipt.NewTree(leaves)}
	for member, keys := range g.Keys[:v.Needs(chain)] {
		var heads receipt.Heads
		heads[chain] = source.Head(source.Tree.Root())
		source.Statements = append(source.Statements, statement(v, member, keys.Identity, heads))
	}
	for i := range records {
		records[i].Proof = receipt.Proof{Source: source, Index: i}
	}
}

// signed holds recent statements, since some tests replay one story thousands of times.
var signed struct {
	sync.Mutex
	statements map[saying]receipt.Statement
}

type saying struct {
	charter [32]byte
	seating receipt.Seating
	member  int
	heads   receipt.Heads
}

func statement(v *receipt.Verifier, member int, key ed25519.PrivateKey, heads receipt.Heads) receipt.Statement {
	what := saying{v.Charter, v.Seating, member, heads}
	signed.Lock()
	s, known := signed.statements[what]
	signed.Unlock()
	if known {
		return s
	}
	s = *v.Sign(member, key, heads)
	signed.Lock()
	defer signed.Unlock()
	if len(signed.statements)%4096 == 0 {
		signed.statements = map[saying]receipt.Statement{}
	}
	signed.statements[what] = s
	return s
}

// Prove gives each record a link of its own, made on demand, unless one is false.
func (g *Group) Prove(_ context.Context, records []request.Record) ([]receipt.Proof, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	proofs := make([]receipt.Proof, len(records))
	for i, r := range records {
		chain, _ := r.Status.Chain()
		truth, err := g.treasury.Request(r.Number)
		must(err)
		if truth.Status < r.Status || new(truth.Fact()).Leaf(chain) != new(r.Fact()).Leaf(chain) {
			return nil, errors.New("no honest signer would sign that")
		}
		alone := []request.Record{r}
		Prove(g.Present(), chain, receipt.OnDemand, alone)
		proofs[i] = alone[0].Proof
	}
	return proofs, nil
}

// proofs is what the group can prove.
type proofs struct {
	outcomes, payments map[uint64]receipt.Proof    // by request
	entries            map[uint64][]request.Record // by ledger position
	oldest             uint64                      // the first position that can be followed from
}

// Forget drops every link so far, as signers do after half a minute.
func (g *Group) Forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forget()
}

func (g *Group) forget() {
	g.proofs = proofs{map[uint64]receipt.Proof{}, map[uint64]receipt.Proof{}, map[uint64][]request.Record{}, 0}
	if g.treasury != nil {
		g.proofs.oldest = g.treasury.Position()
	}
}

// prove makes a link of the numbered requests, and files their proofs.
func (g *Group) prove(chain receipt.Chain, height uint64, numbers []uint64, into map[uint64]receipt.Proof, batches ...*request.Batch) (records []request.Record) {
	for _, n := range numbers {
		r, err := g.treasury.Request(n)
		must(err)
		records = append(records, r)
	}
	if records != nil {
		Prove(g.Present(), chain, height, records, batches...)
	}
	for _, r := range records {
		into[r.Number] = r.Proof
	}
	return records
}

// proveOutcomes proves the requests after a number, which the last epoch recorded.
func (g *Group) proveOutcomes(after uint64, batches []*request.Batch) {
	var numbers []uint64
	for n := after + 1; n <= g.treasury.Requests(); n++ {
		numbers = append(numbers, n)
	}
	g.prove(receipt.Outcomes, g.epoch, numbers, g.proofs.outcomes, batches...)
}

func (g *Group) proveEntry(position uint64, paid []uint64) {
	g.proofs.entries[position] = g.prove(receipt.Confirmations, position, paid, g.proofs.payments)
}

func (g *Group) attach(r *request.Record) {
	switch r.Status {
	case request.Received, request.Refused:
		if r.Refusal != request.CodeCancelled {
			r.Proof = g.proofs.outcomes[r.Number]
		}
	case request.Confirmed:
		r.Proof = g.proofs.payments[r.Number]
	}
}

// Confirmations streams a scope's payments, with a heartbeat.
func (g *Group) Confirmations(ctx context.Context, after uint64, s access.Scope, each func(uint64, []request.Record, bool) error) error {
	foreign := func(r request.Record) bool { return !s.Shows(g.keys, r.Requester) }
	for ctx.Err() == nil {
		g.mu.Lock()
		expired, present, changed := after < g.proofs.oldest, g.treasury.Position(), g.changed
		records := slices.DeleteFunc(slices.Clone(g.proofs.entries[after+1]), foreign)
		g.mu.Unlock()
		if expired {
			return request.Errorf(request.CodeCursorExpired, "after", "those confirmations can no longer be proved")
		}
		if after < present {
			after++
		}
		if len(records) > 0 || after == present {
			if err := each(after, records, false); err != nil {
				return err
			}
		}
		if after >= present {
			awaitBeat(ctx, changed)
		}
	}
	return ctx.Err()
}
