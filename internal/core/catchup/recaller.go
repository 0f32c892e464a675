package catchup

import (
	"time"

	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

// Recaller fetches settled segments from peers, who read them from their disks or their archives. Those never change,
// so it needs no certificate and no frozen state: the signer's own manifest says what each must be.
type Recaller struct {
	sources
	asked []checkpoint.Segment // by peer
	link  *Speed               // the fastest of the peers that have given one, or nil
}

// Recalled is a segment with its encoding, which matches it.
type Recalled struct {
	checkpoint.Segment
	Data []byte
}

// NewRecaller returns a Recaller whose query ids count up from seed.
func NewRecaller(cfg Config, seed uint64) *Recaller {
	return &Recaller{sources: newSources(cfg, seed), asked: make([]checkpoint.Segment, len(cfg.Group.Keys))}
}

// Take returns the segments that have come. Peers take turns, so that none bears all the work.
func (r *Recaller) Take(now time.Time) (got []Recalled) {
	for peer, s := range r.asked {
		p := &r.peers[peer]
		switch _, body, closed := p.collect(now); {
		case !closed:
		case s.Matches(body):
			p.served(len(body))
			p.failed(now, 0)
			if r.link == nil || p.speed.timeFor(len(body)) < r.link.timeFor(len(body)) {
				r.link = p.speed
			}
			got = append(got, Recalled{s, body})
		default:
			p.failed(now, failureRest)
		}
	}
	return got
}

// Ask asks the given peers for the first of the wanted segments. Another peer joins in once a reply is hedgeAfter late:
// any sooner, the copies would only share a slow link. While any is wanted, call it again every few tens of milliseconds.
func (r *Recaller) Ask(now time.Time, wanted []checkpoint.Segment, peers order.Set) []Ask {
	for peer := range r.peers {
		if r.Offer(peer, 0); peers.Has(peer) {
			r.Offer(peer, 1)
		}
	}
	for _, s := range wanted {
		if peer, free := r.best(now, 0); free && !r.expects(now, s) {
			r.asked[peer] = s
			r.ask(now, peer, Query{Subject: Settled, Segments: []string{s.ID}}, int(s.Size))
		}
	}
	return r.takeAsks()
}

func (r *Recaller) expects(now time.Time, s checkpoint.Segment) bool {
	within := hedgeAfter
	if r.link != nil {
		within += r.link.timeFor(int(s.Size))
	}
	for peer := range r.peers {
		if p := &r.peers[peer]; p.query.ID != 0 && r.asked[peer] == s && now.Sub(p.askedAt) < within {
			return true
		}
	}
	return false
}
