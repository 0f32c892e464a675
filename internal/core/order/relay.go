package order

import "time"

// A fetch costs a round trip, and across a cut link it costs one in every round. So a signer that
// keeps getting an author's blocks only by fetching them takes a lease: the peer that delivered one
// passes on the next ones as they come. Leases are counted in rounds, so an idle group sends nothing,
// and they end by themselves once the author's own copies arrive again.
//
// A lease travels in a fetch, as a reference without a hash whose round is the lease's last. A peer
// that knows no leases finds no such block. The other peers get it with round zero, which asks for
// nothing, but tells them of the cut.
const (
	leaseRounds = 32
	// A link counts as cut when a fetch wins against the author's own copy although that is overdue,
	// or although it is not the first of the author's blocks to be missing.
	overdue = 20 * time.Millisecond
	// And nothing must have come from the author itself for this long. On busy machines links are often a
	// round or two late, and a lease only adds to the load.
	silence = 60 * time.Millisecond
	// staleRounds is how far below the top a block says nothing about the links any more.
	staleRounds = 2
)

// relays holds the leases that this signer has taken and given.
type relays struct {
	routes  []route  // by author
	cut     []uint64 // by signer: up to which round it counts as cut off
	renew   Set      // the authors for which a lease is to be sent
	passing []Relay
}

// route is how one author's blocks travel.
type route struct {
	direct uint64    // the highest round that came from the author itself
	latest *Block    // in which block
	heard  time.Time // and when
	via    int       // the peer that passes them on to this signer
	until  uint64    // up to this round
	given  []grant   // by peer
}

// grant is a lease that this signer has given.
type grant struct {
	until, passed uint64 // rounds
}

// Relay is a block to pass on to a peer.
type Relay struct {
	Peer  int
	Block *Block
}

func newRelays(size int) relays {
	r := relays{routes: make([]route, size), cut: make([]uint64, size)}
	for author := range r.routes {
		r.routes[author].given = make([]grant, size)
	}
	return r
}

// noteRoute learns from the way that b came.
func (o *Orderer) noteRoute(now time.Time, sender int, b *Block) {
	r := &o.routes[b.Author]
	switch {
	case sender == b.Author:
		o.passOn(now, r, b)
	case o.callsForLease(now, sender, b):
		r.via, r.until = sender, o.top+leaseRounds
		o.renew, o.cut[b.Author], o.cut[o.self] = o.renew.With(b.Author), r.until, r.until
	}
}

// callsForLease reports whether b, which came from another than its author, shows that a lease
// from that sender is worth taking or renewing.
func (o *Orderer) callsForLease(now time.Time, sender int, b *Block) bool {
	r := &o.routes[b.Author]
	switch {
	case b.Author == o.self, o.blocks[b.Ref] != nil, b.Round <= r.direct, b.Round+staleRounds < o.top:
		return false
	case now.Sub(r.heard) < silence:
		return false
	case r.until == o.top+leaseRounds: // one lease a round, whatever liars deliver
		return false
	case sender == r.via && o.top < r.until:
		return o.top+leaseRounds/2 >= r.until
	}
	w := o.want(b.Ref)
	return w != nil && (now.Sub(w.since) >= overdue || b.Round > r.direct+1)
}

// passOn relays a block that came from its author, at most one for each round.
func (o *Orderer) passOn(now time.Time, r *route, b *Block) {
	if b.Round <= r.direct {
		return
	}
	r.direct, r.latest, r.heard = b.Round, b, now
	for peer := range r.given {
		o.passTo(peer, r)
	}
}

func (o *Orderer) passTo(peer int, r *route) {
	if g := &r.given[peer]; g.passed < r.direct && r.direct <= g.until {
		g.passed, o.passing = r.direct, append(o.passing, Relay{peer, r.latest})
	}
}

// Lease takes each reference in a peer's fetch, and notes those that are leases.
func (o *Orderer) Lease(peer int, ref Ref) {
	if ref.Hash != [32]byte{} {
		return
	}
	o.cut[peer] = o.top + leaseRounds
	if peer != ref.Author {
		r := &o.routes[ref.Author]
		r.given[peer].until = min(ref.Round, o.top+2*leaseRounds)
		o.passTo(peer, r) // what came while the lease was on its way
	}
}

// Relays returns the blocks that peers' leases have called for since the last call.
func (o *Orderer) Relays() []Relay {
	passing := o.passing
	o.passing = nil
	return passing
}

// CutOff returns the signers that may not hear all their peers: those that have lately taken a lease,
// and those that this signer doesn't hear itself, and so can't learn that from.
func (o *Orderer) CutOff() (s Set) {
	for signer, until := range o.cut {
		if o.top < until {
			s = s.With(signer)
		}
	}
	return s
}

// leases returns the fetches that carry the leases which are due.
func (o *Orderer) leases() (fetches []Fetch) {
	for author := range o.renew.All() {
		for peer := range Everyone(o.group.size()).Without(o.self).All() {
			lease := Ref{Author: author}
			if peer == o.routes[author].via {
				lease.Round = o.routes[author].until
			}
			fetches = addFetch(fetches, peer, lease)
		}
	}
	o.renew = 0
	return fetches
}
