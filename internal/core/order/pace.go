package order

import (
	"slices"
	"time"
)

const (
	// maxRoundTime caps the estimate that the linger rests on, so that no peer can ratchet it up.
	maxRoundTime = 250 * time.Millisecond
	maxLinger    = 2 * time.Second
	maxBacklog   = 2 * time.Second
	// usualLag is how far the decided rounds may trail the top before the order counts as stuck.
	usualLag = 9
	// absentRounds is how many rounds a peer may have missed, and still be worth a long wait.
	absentRounds = 3
)

// pacer holds what decides when the signer makes its next block.
type pacer struct {
	last        uint64           // the highest round in which this signer may have signed a block
	lastAt      time.Time        // when it made its last block
	pace        time.Duration    // the least time between its blocks
	roundTime   time.Duration    // recent time from its own block to that round's quorum
	quorumWaits [8]time.Duration // the last few of those, wrapping around
	samples     int              // how many there have been
	backlog     time.Duration    // see [Orderer.SetBacklog]
	timely      Set              // the peers worth lingering for
	resumed     uint64           // the last round whose quorum ended an outage
	heardAt     []time.Time      // by author: when a block of its was last accepted
}

// SetPace sets the least time between the signer's own blocks. Longer rounds cost less CPU.
func (o *Orderer) SetPace(pace time.Duration) { o.pace = pace }

// SetBacklog says how long peers' messages may be waiting, on their way or unread, because the caller is
// busy. Whatever seems to be missing may be among them, and asking again would only add to them.
func (o *Orderer) SetBacklog(d time.Duration) { o.backlog = min(d, maxBacklog) }

// Backlog returns what [Orderer.SetBacklog] set, up to a limit.
func (o *Orderer) Backlog() time.Duration { return o.backlog }

// RoundTime returns how long a round has taken lately, or may take. Timeouts rest on it.
func (o *Orderer) RoundTime() time.Duration { return max(o.roundTime, o.pace, o.backlog) }

// QuorumTime returns how long it has lately taken from the signer's own block to its round's quorum.
func (o *Orderer) QuorumTime() time.Duration { return o.roundTime }

// Abstain keeps the signer from making blocks up to round r, where an earlier life of it may have
// made some. It is refused, and reports false, where the group may need the signer's block.
func (o *Orderer) Abstain(r uint64) bool {
	if r < max(o.top, o.next) {
		o.last = max(o.last, r)
	}
	return r <= o.last
}

// Last returns the highest round in which the signer may have signed a block.
func (o *Orderer) Last() uint64 { return o.last }

// lag returns by how many rounds more than usual the order trails.
func (o *Orderer) lag() uint64 {
	usual := o.next + usualLag
	if o.top > usual && o.sound(o.top-3) {
		// Each slot left over can add one anchor to the wait. Waiting longer would not decide it, and
		// would let a liar, who can always keep its own slot open, slow every round.
		usual += 3 * uint64(o.group.size()-o.group.Quorum)
	}
	usual = max(usual, o.resumed) // what failed before an outage says nothing of those who are back
	return max(o.top, usual) - usual
}

// sound reports whether a quorum of round r's slots committed directly.
func (o *Orderer) sound(r uint64) bool {
	committed := 0
	for _, s := range o.peek(r).slots {
		if s.certified != nil {
			committed++
		}
	}
	return committed >= o.group.Quorum
}

// linger is how long to wait for more blocks of a round that has its quorum. It grows while the
// order is stuck: on an uneven network, quorums that keep missing each other decide nothing. It doubles
// only every other round, since a linger that is long enough takes several rounds to show it.
func (o *Orderer) linger() time.Duration {
	base := max(o.roundTime, o.pace)
	// A relayed block takes a hop more, and its author may have waited a hop for one. Twice would
	// just miss it.
	if o.top < o.cut[o.self] {
		base = base * 5 / 2
	}
	return min(base<<min((o.lag()+1)/2, 12), maxLinger)
}

func (o *Orderer) noteArrival(now time.Time, v *vertex, row *round) {
	o.heardAt[v.Author] = now
	if row.authors.Len() == o.group.size()-o.group.Quorum+1 {
		row.begunAt = now
	}
	if row.quorumAt.IsZero() || now.Sub(row.quorumAt) <= o.linger() {
		o.timely = o.timely.With(v.Author)
	}
	if !row.quorumAt.IsZero() || row.authors.Len() < o.group.Quorum {
		return
	}
	if v.Round > o.top && now.Sub(o.peek(o.top).quorumAt) > 2*maxLinger {
		o.resumed = v.Round
	}
	row.quorumAt = now
	o.top = max(o.top, v.Round)
	if v.Round == o.last && !o.lastAt.IsZero() {
		wait := min(now.Sub(o.lastAt), maxRoundTime)
		o.roundTime += (wait - o.roundTime) / 8
		o.quorumWaits[o.samples%len(o.quorumWaits)] = wait
		o.samples++
	}
}

// TransitTime returns about how long a block takes to reach a quorum: the least that two rounds in a row
// have lately waited on average.
func (o *Orderer) TransitTime() time.Duration {
	least := maxRoundTime
	for i, wait := range o.quorumWaits {
		least = min(least, (wait+o.quorumWaits[(i+1)%len(o.quorumWaits)])/2)
	}
	return least
}

// Active reports whether the DAG itself needs more rounds: an urgent block is unordered, or a peer
// has begun a round that this signer has not joined.
func (o *Orderer) Active() bool {
	// Having missed a round is no reason to begin the next: somebody would miss that one in turn.
	joinable := o.top >= o.last && o.peek(o.ownRound()).authors != 0
	return joinable || slices.ContainsFunc(o.loose, func(v *vertex) bool { return v.Urgent })
}

// Unordered reports whether a block of a kind has yet to be ordered. A stowed one may be of any. One that
// the signer's own blocks have passed over doesn't count, since it may never be ordered.
func (o *Orderer) Unordered(kind func(*Block) bool) bool {
	return slices.ContainsFunc(o.loose, func(v *vertex) bool { return (v.linked || v.Round >= o.last) && (v.stowed() || kind(v.Block)) })
}

// ownRound is the round of the signer's next block. It jumps over round r only if r-2 is decided:
// if honest signers skipped rounds freely, liars could keep every slot short of certifiers.
func (o *Orderer) ownRound() uint64 { return min(max(o.last+1, o.next+2), o.top+1) }

// Due returns when the signer may make its next block, or false while it lacks a quorum to build on.
func (o *Orderer) Due(now time.Time) (time.Time, bool) {
	if o.top < o.last || o.top+1 < o.next {
		return time.Time{}, false
	}
	due := now
	// Rather than go beyond an allowance, wait for the round's other blocks. But not for suspects', which
	// it would pick last: they could cost every round that wait by keeping silent. So would a dead peer.
	if row := o.peek(o.ownRound() - 1); (row.authors|o.suspects()|o.absent()).Len() < o.group.size() && o.crowded() {
		if at := row.quorumAt.Add(crowdedWait); at.After(due) && o.chooseParents(o.ownRound()).strained {
			due = at
		}
	}
	if o.ownRound() <= o.top {
		return due, true
	}
	// A signer whose pace leaves it outside the quorum of a round follows the others.
	if at := o.paced(); at.After(due) && o.peek(o.top+1).begunAt.IsZero() {
		due = at
	}
	// One that missed the last round doesn't linger: two such would wait for each other for ever.
	if at := o.peek(o.top).quorumAt.Add(o.linger()); at.After(due) && o.last == o.top && o.awaited() != 0 {
		due = at
	}
	return due, true
}

// paced returns when the pace allows the block after the top round.
func (o *Orderer) paced() time.Time {
	pace := o.pace
	if o.top > o.next+1 { // a slot waits for its anchor, and every later epoch for that
		pace /= 2
	}
	// A signer that counted from its own late block would stay late, and its slots be the ones in dispute.
	at := Earliest(o.lastAt, o.peek(o.top).begunAt).Add(pace)
	// Two sites would otherwise take turns, each making two blocks at once and then none for a round trip.
	return later(at, o.lastAt.Add(o.TransitTime()*7/8))
}

// absent returns the signers that have no block in the last few rounds.
func (o *Orderer) absent() (s Set) {
	for signer, round := range o.latest {
		if round+absentRounds < o.top {
			s = s.With(signer)
		}
	}
	return s
}

// awaited returns the peers whose block of the top round is still worth waiting for.
func (o *Orderer) awaited() Set {
	expected := o.timely
	if o.lag() > 0 {
		for peer, at := range o.heardAt { // but a dead one would cost the whole linger
			if o.peek(o.top).quorumAt.Sub(at) < maxLinger {
				expected = expected.With(peer)
			}
		}
	}
	return expected.Without(o.self) &^ o.peek(o.top).authors
}

// Propose makes, signs and accepts the signer's next block. Call it only when [Orderer.Due] allows.
func (o *Orderer) Propose(now time.Time, attested, payload []byte, content any, urgent bool) *Block {
	b := &Block{Ref: Ref{Round: o.ownRound(), Author: o.self}, Urgent: urgent, Attested: attested, Payload: payload, Content: content}
	if b.Round > o.top && o.top > 0 {
		o.timely &^= o.awaited()
	}
	b.Parents = o.chooseParents(b.Round).link()
	o.group.Seal(b, o.key)
	o.lastAt = now
	o.insert(now, &vertex{Block: b, sender: o.self, since: now, linked: true, free: true})
	return b
}
