package order

import (
	"slices"
	"time"

	"quorate/internal/base/invariant"
)

// A fetch costs a round trip, and across a cut link it costs one in every round. So a signer that
// keeps getting an author's blocks only by fetching them takes a lease: the peer that delivered one
// passes on the next ones as they come. Leases are counted in rounds, so an idle group sends nothing,
// and they end by themselves once the author's own copies arrive again.
//
// An author that is merely late is no reason for a lease. A host whose bandwidth is used up makes every author late, and the
// copies would take more of it: see journal/detours-filled-the-line.md.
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
	// twinRounds is short, since an old disk signs a few twins too, and passing its blocks on only adds to the load.
	twinRounds = 16
	// maxPassed is in bytes of one author, for each own block. More would hold up the signer's next block on a narrow link.
	// No block so small is stowed.
	maxPassed = minCharge / 8
)

// relays holds the leases that this signer has taken and given. For those it passes on at most one block of an author in
// each round to each peer. It takes at most one lease for an author in each round.
type relays struct {
	*dag
	fetcher *fetcher
	pacer   *pacer

	routes  []route  // by author
	cut     []uint64 // by signer: up to which round it counts as cut off
	leases  []Lease  // to be sent
	passing []Relay
}

// route is how one author's blocks travel.
type route struct {
	direct uint64    // the highest round that came from the author itself
	latest *Block    // in which block
	heard  time.Time // and when
	win    win
	until  uint64   // up to which round the link counts as cut
	taken  []uint64 // by peer: up to which round it passes them on to this signer
	given  []grant  // by peer
}

// win is a copy that came through a peer, before the author's own. Among distant signers, a way through a neighbour is
// hardly longer, and a busy signer reads its links in any order. So there it counts only if the author's copy stays away.
type win struct {
	round    uint64
	via      int
	countsAt time.Time
}

// grant is a lease that this signer has given.
type grant struct {
	until, passed uint64 // rounds
}

// Lease asks a peer to pass on an author's blocks. One for no rounds says that its sender is cut off, and goes to every peer.
// Releases up to 0.7.0 take any lease to say that, which only costs them some work.
type Lease struct {
	Peer   int // to whom it goes, or from whom it came
	Author int
	Until  uint64 // the last round to pass on; zero for none
}

// Relay is a block to pass on to a peer.
type Relay struct {
	Peer  int
	Block *Block
}

func newRelays(d *dag, f *fetcher, p *pacer) *relays {
	size := d.group.size()
	rs := &relays{dag: d, fetcher: f, pacer: p, routes: make([]route, size), cut: make([]uint64, size)}
	for author := range rs.routes {
		rs.routes[author].given, rs.routes[author].taken = make([]grant, size), make([]uint64, size)
	}
	return rs
}

// noteCut counts signer as cut off for the length of a lease.
func (rs *relays) noteCut(signer int) {
	rs.cut[signer] = rs.top + leaseRounds
	if signer == rs.self {
		rs.pacer.noteRelayed(rs.cut[signer])
	}
}

// noteRoute learns from the way that b came.
func (rs *relays) noteRoute(now time.Time, sender int, b *Block) {
	r := &rs.routes[b.Author]
	switch {
	case sender == b.Author:
		rs.passOn(now, r, b)
	case rs.callsForLease(now, sender, b):
		r.win = win{round: b.Round, via: sender, countsAt: now}
		if gap := rs.longestGap(); gap > 0 {
			r.win.countsAt = now.Add(gap/4 + rs.pacer.backlog)
		}
		rs.judge(now, b.Author)
	}
}

// judge takes a lease for an author, and tells every peer, once a win counts. It returns when to call again.
func (rs *relays) judge(now time.Time, author int) (again time.Time) {
	r := &rs.routes[author]
	if r.win.round <= r.direct {
		return again
	}
	if now.Before(r.win.countsAt) {
		return r.win.countsAt
	}
	r.until = rs.top + leaseRounds
	rs.take(r.win.via, author, r.until)
	r.win = win{}
	for peer := range Everyone(rs.group.size()).Without(rs.self).All() {
		rs.leases = append(rs.leases, Lease{Peer: peer, Author: rs.self})
	}
	rs.noteCut(author)
	rs.noteCut(rs.self)
	return again
}

// advance takes the leases that are due, and returns when to call again.
func (rs *relays) advance(now time.Time) (again time.Time) {
	for author := range rs.routes {
		again = Earliest(again, rs.judge(now, author))
	}
	return again
}

// longestGap returns how long after one block a signer's next is overdue. It is zero unless signers are far apart.
func (rs *relays) longestGap() time.Duration {
	if rs.pacer.cohorts.current().members == 0 {
		return 0
	}
	return rs.pacer.RoundTime() * 5 / 4
}

// callsForLease reports whether b, which came from another than its author, shows that a lease
// from that sender is worth taking or renewing.
func (rs *relays) callsForLease(now time.Time, sender int, b *Block) bool {
	r := &rs.routes[b.Author]
	switch {
	case b.Author == rs.self, rs.blocks[b.Ref] != nil, b.Round <= r.direct, b.Round+staleRounds < rs.top:
		return false
	case rs.pacer.lastAt.IsZero(), rs.pacer.last+staleRounds < rs.top: // a signer that is catching up gets blocks from anyone
		return false
	case now.Sub(r.heard) < max(silence, rs.longestGap()):
		return false
	case r.win.round > r.direct, r.until == rs.top+leaseRounds: // one lease a round, whatever liars deliver
		return false
	case rs.top < r.taken[sender]:
		return rs.top+leaseRounds/2 >= r.until
	}
	w := rs.fetcher.want(b.Ref)
	return w != nil && (now.Sub(w.since) >= overdue || b.Round > r.direct+1)
}

// passOn relays a block that came from its author, at most one for each round.
func (rs *relays) passOn(now time.Time, r *route, b *Block) {
	if b.Round <= r.direct {
		return
	}
	r.direct, r.latest, r.heard = b.Round, b, now
	for peer := range r.given {
		rs.passTo(peer, r)
	}
}

func (rs *relays) passTo(peer int, r *route) {
	if g := &r.given[peer]; g.passed < r.direct && r.direct <= g.until {
		g.passed, rs.passing = r.direct, append(rs.passing, Relay{peer, r.latest})
	}
}

// passTwins follows one of the signer's own blocks with those that it links of the [dag.twinners], if they are
// small. Peers may have been shown twins of those. A fetch would make every honest block a round trip
// late, while the liars' own filled the quorums, and few slots would be decided.
func (rs *relays) passTwins(own *Block) {
	authors := rs.twinners()
	if authors == 0 {
		return
	}
	passed := make([]int, rs.group.size())
	rs.steps += len(rs.loose)
	for _, v := range slices.Backward(rs.loose) { // children first, since a peer keeps only a twin that it wants
		if v.linkedIn != own.Round || !authors.Has(v.Author) {
			continue
		}
		if passed[v.Author] += v.weight(); passed[v.Author] > maxPassed {
			continue
		}
		for peer := range (Everyone(rs.group.size()) &^ authors).Without(rs.self).All() {
			rs.passing = append(rs.passing, Relay{peer, v.Block})
		}
	}
}

// twinners returns the peers that have signed twins in the last [twinRounds].
func (d *dag) twinners() (s Set) {
	for author, pair := range d.twins {
		if pair[0] != nil && pair[0].Round+twinRounds > d.top {
			s = s.With(author)
		}
	}
	return s.Without(d.self)
}

func (rs *relays) Grant(l Lease) {
	if l.Until == 0 {
		rs.noteCut(l.Peer)
	}
	if l.Peer != l.Author {
		r := &rs.routes[l.Author]
		r.given[l.Peer].until = min(l.Until, rs.top+2*leaseRounds)
		rs.passTo(l.Peer, r) // what came while the lease was on its way
	}
}

func (rs *relays) Relays() []Relay {
	passing := rs.passing
	rs.passing = nil
	return passing
}

func (rs *relays) CutOff() (s Set) {
	for signer, until := range rs.cut {
		if rs.top < until {
			s = s.With(signer)
		}
	}
	return s
}

func (rs *relays) take(peer, author int, until uint64) {
	invariant.Assert(until > 0 && peer != author, "a lease names some rounds, and goes around a link")
	rs.routes[author].taken[peer] = until
	rs.leases = append(rs.leases, Lease{Peer: peer, Author: author, Until: until})
}

func (rs *relays) Leases() []Lease {
	leases := rs.leases
	rs.leases = nil
	return leases
}
