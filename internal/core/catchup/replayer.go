package catchup

import (
	"time"

	"quorate/internal/core/receipt"
)

// hedgeAfter is how much longer than its bytes need a query may be open, before another peer is asked as well.
const hedgeAfter = 300 * time.Millisecond

// strideEpochs is how many epochs a chunk must hold to be a quicker way forward than their blocks.
const strideEpochs = 8

// Replayer fetches certified history.
type Replayer struct {
	Config
	sources
	from     []receipt.Head // by peer: what its query follows on from
	hedgeAt  time.Time      // when to ask another peer; zero once a query has closed
	thriving time.Time      // when a whole chunk last came
	striding bool           // the last query that closed brought a whole chunk of many epochs
	afresh   bool           // a copy was installed, and the peers get as long as after a whole chunk
	copied   uint64         // the epoch of that copy
	denied   bool           // since then, a peer has refused what it offered
}

// NewReplayer returns a Replayer whose query ids count up from seed.
func NewReplayer(cfg Config, seed uint64) *Replayer {
	size := len(cfg.Group.Keys)
	return &Replayer{Config: cfg, sources: newSources(cfg, seed), from: make([]receipt.Head, size)}
}

// Advance returns any history that has come after head, which is the signer's own, and the queries to
// send. It asks for more only if wanted. While it does, call it again every few tens of milliseconds.
func (r *Replayer) Advance(now time.Time, head receipt.Head, wanted bool) (History, []Ask) {
	var got History
	if r.afresh {
		r.afresh, r.thriving, r.copied = false, now, head.Height
	}
	for peer := 0; peer < len(r.peers) && got.Records == nil; peer++ {
		got = r.take(now, peer, head.Height+1)
	}
	if got.Records != nil { // the next chunk is read and sent while the caller plans this one
		head = got.head
	}
	if peer, ok := r.best(now, head.Height+1); ok && wanted && !now.Before(r.hedgeAt) {
		size := r.peers[peer].speed.askSize(r.ChunkSize)
		r.ask(now, peer, Query{Subject: Epochs, Epoch: head.Height + 1, Size: size}, size)
		r.striding = r.striding && got.Records != nil // a hedge ends the run
		r.hedgeAt, r.from[peer] = now.Add(hedgeAfter+r.fastest().timeFor(size)), head
	}
	r.denied = r.denied && wanted
	return got, r.takeAsks()
}

// take returns the history from epoch next on in a peer's reply, if one has come. The signer may have
// moved on since it asked, and liars can see to it that it always has.
func (r *Replayer) take(now time.Time, peer int, next uint64) History {
	p := &r.peers[peer]
	answered := p.reply != nil
	q, body, closed := p.collect(now)
	if !closed {
		return History{}
	}
	r.hedgeAt, r.striding = time.Time{}, false
	if r.from[peer].Height >= next { // the caller dropped the chunk before, for a copy of the state
		return History{}
	}
	h, ok := checkChunk(r.Group, r.Verifier, r.from[peer], next, body)
	switch {
	case !ok && len(body) > 0:
		p.failed(now, lieRest)
	case h.size < q.Size/2 || len(h.Links) > 2*r.CheckpointEpochs:
		p.failed(now, failureRest)
	default:
		p.served(h.size)
		r.thriving, r.denied, r.striding = now, false, len(h.Records) >= strideEpochs
	}
	// A peer that is only late is busy, and a copy would add to that. A query from before the last copy was for other epochs.
	r.denied = r.denied || answered && !ok && r.from[peer].Height >= r.copied
	return h
}

// Copied forgets that history was not to be had: after a copy of the state, other epochs are needed.
func (r *Replayer) Copied() { r.denied, r.afresh = false, true }

// Striding reports whether the next of a run of large chunks is on its way. Blocks would only repeat it, at
// many times the cost.
func (r *Replayer) Striding(now time.Time) bool { return r.striding && now.Before(r.hedgeAt) }

// Starved reports whether history is not to be had, or only in a trickle.
func (r *Replayer) Starved(now time.Time) bool { return r.denied && now.Sub(r.thriving) >= hedgeAfter }
