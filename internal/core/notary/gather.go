package notary

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

// askAgain is the first wait for a peer that lost the query, or was a round behind. It doubles.
const askAgain = 50 * time.Millisecond

// call is one of [Notary.Prove], or a part of one.
type call struct {
	began    time.Time
	ended    <-chan struct{}
	records  []request.Record
	notaries order.Set
	proofs   chan []receipt.Proof // has room for the one answer
}

func (c *call) abandoned() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

// dispatch starts a gathering whenever there is room, for all the calls that have waited for it.
func (n *Notary) dispatch(ctx context.Context, work *sync.WaitGroup) {
	slots := make(chan struct{}, maxOpen)
	var first *call // it didn't fit in the last gathering
	for {
		if first == nil {
			select {
			case first = <-n.calls:
			case <-ctx.Done():
				return
			}
		}
		slots <- struct{}{} // every gathering ends with ctx
		var calls []*call
		calls, first = n.batch(first)
		work.Go(func() {
			n.gather(ctx, calls)
			<-slots
		})
	}
}

// batch returns c and the waiting calls that fit in one query with it, and the first that doesn't.
func (n *Notary) batch(c *call) (calls []*call, next *call) {
	for room := MaxRecords; ; {
		if len(c.records) > room {
			return calls, c
		}
		if !c.abandoned() {
			calls, room = append(calls, c), room-len(c.records)
		}
		select {
		case c = <-n.calls:
		default:
			return calls, nil
		}
	}
}

// gathering collects the statements for one query.
type gathering struct {
	query   query
	links   [len(receipt.Heads{})]receipt.Source
	heads   receipt.Heads
	indexes map[fact]int // in its chain's tree

	heard   order.Set               // under the notary's lock
	arrived chan *receipt.Statement // has room for one from each member
}

type fact struct {
	chain  receipt.Chain
	number uint64
}

func factOf(r *request.Record) fact {
	chain, provable := r.Status.Chain()
	invariant.Assert(provable, "a notary is asked only for statuses that a receipt shows")
	return fact{chain, r.Number}
}

func newGathering(calls []*call, members int) *gathering {
	g := &gathering{indexes: map[fact]int{}, arrived: make(chan *receipt.Statement, members)}
	var facts leaves
	for _, c := range calls {
		for i := range c.records {
			f := factOf(&c.records[i])
			if _, listed := g.indexes[f]; !listed {
				g.indexes[f], g.query[f.chain] = len(g.query[f.chain]), append(g.query[f.chain], f.number)
				facts.add(f.chain, &c.records[i])
			}
		}
	}
	g.links, g.heads = facts.links()
	return g
}

// gather returns once each call has its proofs, or has been given up.
func (n *Notary) gather(ctx context.Context, calls []*call) {
	if len(calls) == 0 {
		return
	}
	g := newGathering(calls, len(n.queries))
	n.mu.Lock()
	n.open[g] = true
	n.mu.Unlock()
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.open, g)
	}()

	silent, data := calls[len(calls)-1].notaries, g.query.encode()
	timer, pause := time.NewTimer(0), askAgain
	defer timer.Stop()
	var statements []receipt.Statement
	for len(calls) > 0 && len(statements) < n.verifier.WeakQuorum {
		select {
		case <-timer.C:
			for member := range silent.All() {
				n.send(member, data)
			}
			timer.Reset(pause)
			pause *= 2
		case s := <-g.arrived:
			silent = silent.Without(s.Member)
			// Without the cofactor, so that no liar's signature passes here and fails in a client's library.
			if ed25519.Verify(n.verifier.Keys[s.Member], s.Message(n.verifier.Treasury), s.Signature[:]) {
				statements = append(statements, *s)
			}
		case <-calls[0].ended:
		case <-ctx.Done():
			return
		}
		calls = slices.DeleteFunc(calls, (*call).abandoned)
	}
	for chain := range g.links {
		g.links[chain].Statements = slices.Clip(statements)
	}
	for _, c := range calls {
		g.answer(c)
	}
}

// answer gives c its proofs, once the links have their statements.
func (g *gathering) answer(c *call) {
	proofs := make([]receipt.Proof, len(c.records))
	for i := range c.records {
		f := factOf(&c.records[i])
		proofs[i] = receipt.Proof{Source: &g.links[f.chain], Index: g.indexes[f]}
	}
	c.proofs <- proofs
}

// hear passes a member's first statement of a gathering's heads on to it.
func (n *Notary) hear(from int, s *receipt.Statement) {
	if n.verifier.Recognize(s); s.Member != from || s.Preimage == "" {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for g := range n.open {
		if g.heads == s.Heads && !g.heard.Has(from) {
			g.heard = g.heard.With(from)
			g.arrived <- s
		}
	}
}
