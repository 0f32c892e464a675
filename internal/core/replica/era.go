package replica

import (
	"math"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/follow"
	"quorate/internal/core/group"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

var errEraEnded = unknownOutcome(request.CodeRecovering, "the group is beginning a new era")

// closing is the signer's part while its era is closing: see [treasury.Closing].
//
// Invariant: from the epoch of the vote on, the signer attests no entry of the ledger that the order has yet to apply. A
// block leaves only once the epochs before it are durable, so that holds across restarts too.
type closing struct {
	*env
	plan       *plan.Runner
	standing   *group.Standing
	follower   *follow.Follower
	marks      *marks
	milestones *milestones
	coming     coming // see wallets.go
	incoming   incoming
}

// attestable is [follow.Follower.Attestable], within the invariant.
func (c *closing) attestable() (position uint64, pledge follow.Noticed) {
	position, pledge = c.follower.Attestable()
	s := c.plan.Status()
	if _, ended := c.standing.Ended(); ended || s.Closing.Voted {
		position = s.Position
	}
	return position, pledge
}

// owesReady reports whether the signer's next block must say [treasury.Payload.Ready]. Only a sound signer that has vetted
// the ledger can tell how far it may have attested on a disk that it has lost.
func (c *closing) owesReady() bool {
	s := c.plan.Status()
	if !s.Closing.Voted || s.Closing.HasReady(c.self) {
		return false
	}
	if key, ledger := c.awaits(); key || ledger {
		return false
	}
	if !c.coversIncoming() {
		return false
	}
	if c.full { // beginning an era takes some room
		return false
	}
	if c.standing.Stage() < group.Sound || c.follower.Status().Halted() || c.milestones.doubt != nil {
		return false
	}
	return c.marks.own() <= s.Position && !c.follower.Unsure(s.Position)
}

// Era returns the number of the signer's era.
func (r *Replica) Era() uint64 { return r.parser.Era.Number }

// Ended reports whether the signer has applied its era's last epoch. It may have endorsed the next.
func (r *Replica) Ended() bool {
	if r.running == nil {
		return false
	}
	_, ended := r.running.standing.Ended()
	return ended
}

// Leaving reports whether the signer must move on to a later era. The caller then closes it, converts its disk with
// [Replica.Begin], and opens another replica. It drops the messages that were parsed for this one.
func (r *Replica) Leaving() bool {
	_, ok := r.nextEra()
	return ok
}

// nextEra leaves a signer where it is if its disk is evidence: of a stored halt, or of epochs that the later era lacks.
// Only a group that went back in time signs such an era.
func (r *Replica) nextEra() (group.Era, bool) {
	era, ok := r.member.NextEra()
	if !ok || r.member.Quarantined() {
		return era, false
	}
	s := r.running
	if s == nil || r.member.Derives(era) {
		return era, true
	}
	// Another committee takes no milestone of this one, and its members' keys may all be new: see [milestones.inherited].
	own, sameMembers := s.milestones.latest, era.Keeps(r.Committee())
	return era, s.lastAgreed() <= era.Base && (own == nil || !sameMembers || own.Height == s.keptEpoch)
}

// Kept says that the sender's history, in a later era, has the receiver's milestone of that epoch.
//
// Epoch numbers can't show that, since another history has the same. One peer's word is enough: the era is certified, so a
// lie matters only in a group that has gone back in time as well. And the signer needs one honest peer's state anyway.
type Kept uint64

// answerEra shows the signer's milestone to a peer that offers a later era. The peer then says [Kept], or finds that its
// group has forgotten that, and halts.
func (r *running) answerEra(from int, offered group.Era) {
	if own := r.milestones.latest; own != nil && offered.Number > r.era && offered.Keeps(r.cfg.Committee) {
		r.send(from, own)
	}
}

// receiveAcrossEras takes a message of a peer whose last status was from another era.
func (r *running) receiveAcrossEras(now time.Time, from int, m Message) {
	switch m := m.(type) {
	case group.Era:
		r.answerEra(from, m)
	case *receipt.Milestone:
		r.hearMilestone(now, from, m, func(v verdict) {
			if v == kept {
				r.send(from, Kept(m.Height))
			}
		})
	case Kept:
		if own := r.milestones.latest; own != nil && own.Height == uint64(m) {
			r.keptEpoch = own.Height
		}
	}
}

// lastAgreed returns the last epoch that counts, of those that a quorum is known to derive as this signer does.
func (r *running) lastAgreed() uint64 {
	if base, ended := r.standing.Ended(); ended {
		return min(base, r.agreement.agreed())
	}
	return r.agreement.agreed()
}

// leave keeps what the signer has promised in its blocks, which the next era begins without.
func (r *Replica) leave() {
	if r.running != nil {
		r.running.failCalls(errEraEnded)
		r.running.keepPledge(math.MaxUint64)
	}
	if r.Err() == nil {
		r.member.Leave()
	}
}

// Proven is [group.Member.Proven].
func (r *Replica) Proven() bool { return r.member.Proven() }

// Begin is [group.Begin], for a replica that was [Replica.Leaving] and has closed without an error.
func (r *Replica) Begin(disk store.Disk) error {
	era, ok := r.nextEra()
	invariant.Assert(ok, "an era begins only with its certificate")
	r.cfg.Log.Info("beginning a new era", "era", era.Number, "after_epoch", era.Base)
	return group.Begin(disk, era, 0) // Close has stored the mark
}
