package order

import "time"

// These are the calls that one part of the [Orderer] answers alone.

// SetPace sets the least time between the signer's own blocks. Longer rounds cost less CPU.
func (o *Orderer) SetPace(pace time.Duration) { o.pacer.SetPace(pace) }

// SetBacklog says how long peers' messages may be waiting, on their way or unread, because the caller is
// busy. Whatever seems to be missing may be among them, and asking again would only add to them.
func (o *Orderer) SetBacklog(d time.Duration) { o.pacer.SetBacklog(d) }

// Backlog returns what [Orderer.SetBacklog] set, up to a limit.
func (o *Orderer) Backlog() time.Duration { return o.pacer.backlog }

// RoundTime returns how long a round has taken lately, or may take. Timeouts rest on it.
func (o *Orderer) RoundTime() time.Duration { return o.pacer.RoundTime() }

// QuorumTime returns how long it has lately taken from the signer's own block to its round's quorum.
func (o *Orderer) QuorumTime() time.Duration { return o.pacer.roundTime }

// TransitTime returns about how long a block takes to reach a quorum: the least that two rounds in a row
// have lately waited on average.
func (o *Orderer) TransitTime() time.Duration { return o.pacer.TransitTime() }

// Far reports whether rounds are long because the signers that a quorum needs are far apart.
func (o *Orderer) Far() bool { return o.pacer.cohorts.current().members != 0 }

// Reach returns the round trip from this signer to the farthest of those that keep step, or zero unless they are [Orderer.Far].
// If it is not one of them, that includes the two rounds that its blocks wait longer.
func (o *Orderer) Reach() time.Duration {
	c := o.pacer.cohorts.current()
	trip := min(reach(o.self, c.members, o.sounder.trip), farthest)
	if !c.members.Has(o.self) {
		trip += 2 * c.round
	}
	return trip
}

// Soundings returns those that are due. Call it after each of the signer's own blocks.
func (o *Orderer) Soundings(now time.Time) []Sounding { return o.sounder.Soundings(now, o.top) }

// Hear takes a peer's sounding.
func (o *Orderer) Hear(now time.Time, m Sounding) { o.sounder.Hear(now, m) }

// Abstain keeps the signer from making blocks up to round r, where an earlier incarnation of it may have
// made some. It is refused, and reports false, where the group may need the signer's block.
func (o *Orderer) Abstain(r uint64) bool { return o.pacer.Abstain(r) }

// Last returns the highest round in which the signer may have signed a block.
func (o *Orderer) Last() uint64 { return o.pacer.last }

// Active reports whether the DAG itself needs more rounds: an urgent block is unordered, or a peer
// has begun a round that this signer has not joined.
func (o *Orderer) Active() bool { return o.pacer.Active() }

// Unordered reports whether a block of a kind has yet to be ordered. A stowed one may be of any. One that
// the signer's own blocks have passed over doesn't count, since it may never be ordered.
func (o *Orderer) Unordered(kind func(*Block) bool) bool { return o.pacer.Unordered(kind) }

// Foresee guesses the next epoch from its supporters, a round before that can be decided. It changes nothing.
func (o *Orderer) Foresee() (Epoch, bool) { return o.committer.Foresee() }

// Leases returns the leases to send, of those that were taken since the last call.
func (o *Orderer) Leases() []Lease { return o.relays.Leases() }

// Grant takes a peer's lease.
func (o *Orderer) Grant(l Lease) { o.relays.Grant(l) }

// Relays returns the blocks that peers' leases have called for since the last call.
func (o *Orderer) Relays() []Relay { return o.relays.Relays() }

// CutOff returns the signers that may not hear all their peers: those that have lately taken a lease,
// and those that this signer doesn't hear itself, and so can't learn that from.
func (o *Orderer) CutOff() Set { return o.relays.CutOff() }

// Stowing returns the blocks that were stowed since the last call.
func (o *Orderer) Stowing() []Stow { return o.stowage.Stowing() }

// Unstowed returns the keys that the orderer has forgotten since the last call. Blocks that it has
// handed out before may still have them.
func (o *Orderer) Unstowed() []uint64 { return o.stowage.Unstowed() }
