package order

import (
	"time"
)

// A link that loses a packet holds everything behind it for several rounds. Where signers are far apart, the first sign of
// that in the DAG comes a round late, and the fetch costs another. So they take leases on suspicion, which are called detours:
//   - for an author whose next block is overdue;
//   - for every author while any signer is cut off, since a network that has lost one packet will lose more.
//
// A detour says nothing of the link. Only a copy that wins by it does: see [win].
const (
	detourRounds = 16
	renewAhead   = 3 // rounds before a detour's end, so that it has no gap
	// detours is how many peers pass on one author's blocks. With one, two stalls at once would hold a block up.
	detours = 2
	// maxDetoured is the size of an author's latest block, beyond which the copies might fill the links themselves.
	maxDetoured = 128 << 10
)

// longestGap returns how long after one block a signer's next is overdue. It is zero unless signers are far apart.
func (rs *relays) longestGap() time.Duration {
	if rs.pacer.cohorts.current().members == 0 {
		return 0
	}
	return rs.pacer.RoundTime() * 5 / 4
}

// takeDetours takes those that are due, and returns when to call again.
func (rs *relays) takeDetours(now time.Time) (again time.Time) {
	gap := rs.longestGap()
	if gap == 0 {
		return again
	}
	present := Everyone(rs.group.size()).Without(rs.self) &^ rs.absent()
	var heard, authors Set
	for peer := range present.All() {
		switch r := &rs.routes[peer]; {
		case r.direct >= rs.pacer.last: // it owes nothing
			heard = heard.With(peer)
		case now.Before(r.heard.Add(gap)):
			heard, again = heard.With(peer), Earliest(again, r.heard.Add(gap))
		case rs.pacer.lastAt.Sub(r.heard) < 2*gap: // after a longer silence the link is known to be cut, or the group was idle
			authors = authors.With(peer)
		}
	}
	if rs.CutOff() != 0 {
		authors = present
	}
	for author := range authors.All() {
		if latest := rs.routes[author].latest; latest == nil || len(latest.Bytes) <= maxDetoured {
			rs.detour(author, heard.Without(author))
		}
	}
	return again
}

// detour sees to it that the best placed of some peers pass on an author's blocks.
func (rs *relays) detour(author int, among Set) {
	trip := rs.pacer.cohorts.sounder.trip
	way := func(peer int) time.Duration { return trip(author, peer) + 2*trip(peer, rs.self) } // the lease must get there too
	for range min(detours, among.Len()) {
		best := among.After(rs.self)
		for peer := range among.All() {
			if way(peer) < way(best) {
				best = peer
			}
		}
		if among = among.Without(best); rs.routes[author].taken[best] <= rs.top+renewAhead {
			rs.take(best, author, rs.top+detourRounds)
		}
	}
}
