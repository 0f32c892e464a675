// Package notary makes receipts on demand, for requests whose links the signer no longer holds.
//
// The signer that a client asks sends its peers the requests' numbers. Each reads them from its own ordered
// state, builds the same Merkle trees, and signs their roots as a link at the height [receipt.OnDemand].
// Nothing is stored or ordered, and a notary signs only facts that stay true for ever, so it doesn't matter
// who asks, or how often.
//
// Start with [Notary.Prove]. gather.go is the side that asks, and vouch.go the side that signs. Both run on
// goroutines of their own, and reach the signer's loop only through the [Host].
package notary

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/access"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

const (
	// MaxRecords bounds one call of [Notary.Prove], and all the calls that share a query.
	MaxRecords = 4096
	maxOpen    = 4    // queries under way, besides one of bulk; calls that come meanwhile share the next
	maxWaiting = 1024 // calls that wait for that
	// timeout is well below the time that clients give a signer, so that they still get the answer itself.
	timeout = time.Second
)

var errTooFew = errors.New("notary: too few signers are in touch")

// Host is the signer that a notary works for. Its methods must be safe for concurrent use.
type Host interface {
	// Notaries returns the members, with the signer itself, that are in touch.
	Notaries() order.Set
	// Send gives data to a peer's [Notary.Receive], or drops it. It doesn't block.
	Send(to int, data []byte)
	// Read returns the numbered requests as the ordered state has them.
	Read(ctx context.Context, numbers []uint64) (Page, error)
}

// Page is the result of [Host.Read].
type Page struct {
	Records []request.Record
	Took    time.Duration // of the signer's loop
}

// Notary is one signer's. It is safe for concurrent use.
type Notary struct {
	verifier *receipt.Verifier
	self     int
	key      ed25519.PrivateKey
	host     Host

	bulk    bulk
	calls   chan *call
	queries []chan asked // by the member that asks
	queued  sync.Map     // of each [question] in those

	mu   sync.Mutex
	open map[*gathering]bool
}

// New returns a notary that does nothing until it is started.
func New(v *receipt.Verifier, self int, key ed25519.PrivateKey, host Host) *Notary {
	n := &Notary{verifier: v, self: self, key: key, host: host, calls: make(chan *call, maxWaiting), open: map[*gathering]bool{}}
	n.bulk.prompt, n.bulk.added = map[access.Key]int{}, make(chan struct{}, 1)
	for range v.Keys {
		n.queries = append(n.queries, make(chan asked, 2*maxOpen))
	}
	return n
}

// Start starts the notary's goroutines. stop returns once they have ended.
func (n *Notary) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var work sync.WaitGroup
	work.Go(func() { n.dispatch(ctx, &work) })
	work.Go(func() { n.gatherBulk(ctx) })
	for member := range n.queries {
		work.Go(func() { n.serve(ctx, member) })
	}
	return func() {
		cancel()
		work.Wait()
	}
}

// Prove returns a proof of each record's status. The statuses must be ones that have a chain, and the records
// at most [MaxRecords].
func (n *Notary) Prove(ctx context.Context, caller replica.Caller, records []request.Record) ([]receipt.Proof, error) {
	invariant.Assert(len(records) <= MaxRecords, "a call fits one query")
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c := &call{began: time.Now(), ended: ctx.Done(), records: slices.Clone(records), notaries: n.host.Notaries(), proofs: make(chan []receipt.Proof, 1)}
	if c.notaries.Len() < n.verifier.WeakQuorum {
		return nil, errTooFew
	}
	defer n.enqueue(caller, c)()
	select {
	case proofs := <-c.proofs:
		return proofs, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Receive takes a member's message, of which [IsMessage] holds. It never blocks. It drops one that is
// malformed, is waiting already, or finds no room. The member asks again.
func (n *Notary) Receive(from int, data []byte) {
	switch m := decode(data).(type) {
	case query:
		q := asked{m, question{from, string(data)}}
		if _, repeated := n.queued.LoadOrStore(q.question, nil); repeated {
			return
		}
		select {
		case n.queries[from] <- q:
		default:
			n.queued.Delete(q.question)
		}
	case *receipt.Statement:
		n.hear(from, m)
	}
}

func (n *Notary) send(to int, data []byte) {
	if to == n.self {
		n.Receive(to, data)
	} else {
		n.host.Send(to, data)
	}
}
