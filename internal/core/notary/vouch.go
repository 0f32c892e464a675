package notary

import (
	"context"
	"slices"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

const (
	pageSize = 64 // records read in one turn of the loop, which may all be on the disk
	// rest is how many times as long as a member's query took its next one waits. So no member, honest or
	// not, takes more than a tenth of a core or of the loop.
	rest = 9
)

// asked is a query that waits for its answer.
type asked struct {
	query    query
	question question
}

// question is the same for each repeat of a member's query.
type question struct {
	member int
	data   string
}

// serve answers one member's queries. It says nothing to one that it can't bear out: it may be behind.
func (n *Notary) serve(ctx context.Context, member int) {
	for {
		select {
		case q := <-n.queries[member]:
			var spent time.Duration
			if facts, ok := n.read(ctx, q.query, &spent); ok {
				began := time.Now()
				_, heads := facts.links()
				n.send(member, encodeStatement(n.verifier.Sign(n.self, n.key, heads)))
				spent += time.Since(began)
			}
			n.queued.Delete(q.question)
			sleep.For(ctx, rest*spent)
		case <-ctx.Done():
			return
		}
	}
}

// read returns the facts that q names, if all are true, and adds the time that it took of the loop to spent.
func (n *Notary) read(ctx context.Context, q query, spent *time.Duration) (facts leaves, ok bool) {
	for chain, numbers := range q {
		for part := range slices.Chunk(numbers, pageSize) {
			page, err := n.host.Read(ctx, part)
			*spent += page.Took
			if err != nil {
				return facts, false
			}
			for i := range page.Records {
				r := &page.Records[i]
				if !Vouches(receipt.Chain(chain), r) {
					return facts, false
				}
				facts.add(receipt.Chain(chain), r)
			}
		}
	}
	return facts, true
}

// Vouches reports whether a notary signs a chain's fact of a record from [Host.Read].
func Vouches(chain receipt.Chain, r *request.Record) bool {
	return r.Status != request.Unknown && (chain != receipt.Confirmations || r.Status == request.Confirmed)
}
