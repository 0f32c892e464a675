package catchup

import (
	"time"

	"quorate/internal/receipt"
)

// hedgeAfter is how long a query for history may be open before another peer is asked as well.
const hedgeAfter = 300 * time.Millisecond

// Replayer fetches certified history.
type Replayer struct {
	Config
	sources
	askedAt  time.Time // zero once that query is closed
	thriving time.Time // when a whole chunk last came
	denied   bool      // since then, a peer has failed to give what it offered
}

// NewReplayer returns a Replayer whose query ids count up from seed.
func NewReplayer(cfg Config, seed uint64) *Replayer {
	return &Replayer{Config: cfg, sources: newSources(len(cfg.Group.Keys), seed)}
}

// Advance returns any history that has come after head, which is the signer's own, and the queries to
// send. It asks for more only if wanted. While it does, call it again every few tens of milliseconds.
func (r *Replayer) Advance(now time.Time, head receipt.Head, wanted bool) (History, []Ask) {
	var got History
	next := head.Height + 1
	for i := range r.peers {
		p := &r.peers[i]
		q, body, closed := p.collect(now)
		if !closed {
			continue
		}
		r.askedAt = time.Time{}
		if q.Epoch != next || got.Records != nil {
			continue // the signer has moved on
		}
		h, ok := checkChunk(r.Group, r.Verifier, head, body)
		if !ok {
			p.failed(now)
			r.denied = true
			continue
		}
		got = h
		p.served(len(body), r.ChunkSize)
		if len(body) >= r.ChunkSize {
			r.thriving, r.denied = now, false
		}
	}
	// The next chunk is read and sent while the caller plans this one.
	next += uint64(len(got.Records))
	if peer, ok := r.best(now, next); ok && wanted && now.Sub(r.askedAt) >= hedgeAfter {
		r.ask(now, peer, Query{Subject: Epochs, Epoch: next})
		r.askedAt = now
	}
	r.denied = r.denied && wanted
	return got, r.takeAsks()
}

// Starved reports whether history is not to be had, or only in a trickle.
func (r *Replayer) Starved(now time.Time) bool { return r.denied && now.Sub(r.thriving) >= hedgeAfter }
