package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// A group whose disks have all gone back in time looks to itself as after a power loss. Only those who knew it later can
// tell: its clients, and peers with newer disks. They show a [receipt.Milestone], and a signer halts on either of two proofs:
//
//   - Its own epoch of that number has another tree. The state keeps a mark of each: see [plan.Runner.Lacks].
//   - An epoch up to that number orders a block that it signed after it saw the milestone.
//
// An honest signer has derived each milestone's epoch, so neither can happen in a group with one history, whoever shows what.
// But the signer alone may have diverged, and will then get a sound state. So it only doubts, and answers nobody, until a
// quorum has attested its own epoch too.
//
// Nobody takes an earlier committee's milestone from another, since retired identities could forge it. A signer still
// knows its own to be genuine, and holds the new committee's history against that.

const (
	factMilestone store.Fact = "replica/milestone" // the signer's latest
	factForgotten store.Fact = "replica/forgotten" // the epoch of the milestone on which it has halted
	factGivenUp   store.Fact = "replica/given-up"  // the epoch up to which its operator has it ignore milestones

	// maxStoredMilestone is in bytes. One of 5-of-7 has about 2,000.
	maxStoredMilestone = 8 << 10
)

// milestones compares the signer's history with the milestones that it is shown.
type milestones struct {
	latest    *receipt.Milestone // the signer's own, or nil
	inherited *receipt.Milestone // its last in an earlier committee, until that is judged
	forgotten *receipt.Milestone // the one on which it has halted in this run, or nil
	doubt     *receipt.Milestone // one that its epoch doubtedIn contradicts, or nil
	doubtedIn uint64
	givenUp   uint64
	sought    uint64 // no later milestone than latest lies at or below this epoch

	ahead   []sighting  // by peer, and the clients' in the signer's own place: the highest that it has yet to reach
	shownAt []time.Time // by peer
	gaveUp  []uint64    // by peer: see [GivenUp]
}

type sighting struct {
	*receipt.Milestone
	signed uint64 // the round of the signer's last block before it
}

func newMilestones(facts store.Facts, size int, own receipt.Seating) *milestones {
	ms := &milestones{ahead: make([]sighting, size), shownAt: make([]time.Time, size), gaveUp: make([]uint64, size)}
	ms.latest, _ = receipt.DecodeMilestone(facts.Get(factMilestone))
	if ms.latest != nil && ms.latest.Seating() != own {
		ms.latest, ms.inherited = nil, ms.latest
	}
	ms.givenUp, _ = binary.Uvarint(facts.Get(factGivenUp))
	return ms
}

// awaitsRounds reports whether some milestone can be judged only once the order moves.
func (ms *milestones) awaitsRounds() bool {
	return ms.doubt != nil || slices.ContainsFunc(ms.ahead, func(s sighting) bool { return s.Milestone != nil })
}

// Milestone returns the signer's latest, or nil. Other goroutines may read it.
func (r *Replica) Milestone() *receipt.Milestone {
	if r.running == nil {
		return nil
	}
	return r.running.milestones.latest
}

// verdict is what a signer finds when it is shown a milestone.
type verdict uint8

const (
	unjudged verdict = iota // it can't say, or it doubts its own history now
	ahead                   // it has yet to reach that epoch
	kept                    // nothing in its history speaks against it, or its operator has given it up
)

// Show takes a client's milestone, which the caller has checked. It tells done, at once or later, whether the signer has
// yet to reach that. If so, it has judged it by the end of the next [Reader.Read].
func (r *Replica) Show(now time.Time, m *receipt.Milestone, done func(ahead bool)) {
	if r.running == nil {
		done(false)
		return
	}
	r.running.hearMilestone(now, r.self, m, func(v verdict) { done(v == ahead) })
}

// hearMilestone calls done at once or later.
func (r *running) hearMilestone(now time.Time, from int, m *receipt.Milestone, done func(verdict)) {
	base, ended := r.standing.Ended()
	switch ms := r.milestones; {
	case r.follower.Status().Halted():
		done(unjudged)
	case m.Height <= ms.givenUp:
		done(kept)
	case ended && m.Height > base: // the next era numbers its epochs from there
		done(unjudged)
	case m.Height >= r.order.Next():
		if s := &ms.ahead[from]; s.Milestone == nil || s.Height < m.Height {
			*s = sighting{m, r.order.Last()}
		}
		done(ahead)
	default:
		r.plan.Lacks(now, m.Height, m.Root, func(lacks bool, err error) { done(r.judgePassed(m, lacks, err)) })
	}
}

// judgePassed takes what the state says of a milestone whose epoch the signer has passed.
func (r *running) judgePassed(m *receipt.Milestone, lacks bool, err error) verdict {
	switch ms := r.milestones; {
	case err != nil:
		_ = r.ReadFailed(err) // whoever has the milestone shows it again
		return unjudged
	case !lacks || m.Height <= ms.givenUp:
		return kept
	case !r.follower.Status().Halted():
		ms.noteDoubt(m, m.Height)
	}
	return unjudged
}

// passMilestones takes an epoch that the signer has applied, with the root of its tree.
func (r *running) passMilestones(e order.Epoch, root receipt.Hash) {
	ms := r.milestones
	for from, s := range ms.ahead {
		if s.Milestone == nil {
			continue
		}
		if s.Height == e.Round && s.Root != root || r.ordersOwnAbove(e, s.signed) {
			ms.noteDoubt(s.Milestone, e.Round)
		}
		if s.Height == e.Round || ms.doubt != nil || r.follower.Status().Halted() {
			ms.ahead[from] = sighting{}
		}
	}
}

// ordersOwnAbove counts only blocks of this run. An old disk may have forgotten higher ones.
func (r *running) ordersOwnAbove(e order.Epoch, round uint64) bool {
	for b := range e.Kept() {
		if b.Author == r.self && b.Round > round && uint32(content(b).Incarnation) == uint32(r.cfg.Incarnation) {
			return true
		}
	}
	return false
}

func (ms *milestones) noteDoubt(m *receipt.Milestone, epoch uint64) {
	if ms.doubt == nil {
		ms.doubt, ms.doubtedIn = m, epoch
	}
}

// haltOnMilestone begins no quarantine, since the peers need the signer's rounds to find out too.
func (r *running) haltOnMilestone(time.Time) {
	ms, m := r.milestones, r.milestones.doubt
	if m == nil || r.state.Outcomes().Attested() < ms.doubtedIn {
		return
	}
	ms.forgotten, ms.doubt = m, nil
	clear(ms.shownAt)
	clear(ms.ahead)
	r.OK(r.notes.facts.Put(store.Changes{factForgotten: binary.AppendUvarint(nil, m.Height)}))
	r.recallForgotten()
}

// recallForgotten halts the signer if its disk says so.
func (r *running) recallForgotten() {
	if epoch, _ := binary.Uvarint(r.notes.facts.Get(factForgotten)); epoch > r.milestones.givenUp {
		r.follower.Halt(fmt.Sprintf("the group has certified an epoch %d that this signer's history lacks: "+
			"disks were restored from a backup or rolled back, so requests or changes of rules are forgotten; or the proof is from a rehearsal", epoch))
	}
}

// giveUpMilestones takes the operator's word, if that is an epoch: see [Config.LiftHalt].
func giveUpMilestones(facts store.Facts, word string) error {
	if epoch, err := strconv.ParseUint(word, 10, 64); err == nil {
		return facts.Put(store.Changes{factGivenUp: binary.AppendUvarint(nil, epoch)})
	}
	return nil
}

// GivenUp is the epoch up to which its sender ignores milestones.
type GivenUp uint64

// hearGivenUp follows the rest of a quorum, since an emptied disk has forgotten its operator's word. It lifts no halt.
func (r *running) hearGivenUp(from int, epoch GivenUp) {
	ms := r.milestones
	ms.gaveUp[from] = uint64(epoch)
	agreed := charter.NthHighest(slices.Clone(ms.gaveUp), max(r.cfg.Charter.Quorum()-1, 1))
	if agreed <= ms.givenUp || r.follower.Status().Halted() {
		return
	}
	ms.givenUp = agreed
	r.OK(r.notes.facts.Put(store.Changes{factGivenUp: binary.AppendUvarint(nil, agreed)}))
	for peer, s := range ms.ahead {
		if s.Milestone != nil && s.Height <= agreed {
			ms.ahead[peer] = sighting{}
		}
	}
	if ms.doubt != nil && ms.doubt.Height <= agreed {
		ms.doubt = nil
	}
}

// keepMilestone finds the signer's latest. That goes to the disk with the next checkpoint, until which a start finds it again.
func (r *running) keepMilestone(now time.Time) {
	ms, outcomes := r.milestones, r.state.Outcomes()
	if m := ms.inherited; m != nil {
		ms.inherited = nil
		r.hearMilestone(now, r.self, m, func(verdict) {})
	}
	for epoch := outcomes.Vouched(); epoch > max(ms.sought, outcomes.Links()[0].Height); epoch-- {
		if s := outcomes.At(epoch).Source; s != nil && s.Bound() {
			ms.latest = &receipt.Milestone{Seal: s.Seal, Root: s.Tree.Root()}
			if encoded := ms.latest.Append(nil); len(encoded) <= maxStoredMilestone {
				r.state.PutLater(factMilestone, encoded)
			}
			break
		}
	}
	ms.sought = max(ms.sought, outcomes.Vouched())
}

// showMilestone gives a peer the signer's own until its status attests that. It always gives one that the signer lacks:
// that of a backup which is ahead, and any on which it has halted.
func (r *running) showMilestone(now time.Time, peer int, s group.PeerStatus) {
	ms := r.milestones
	if s.Frontier.Next == 0 {
		return
	}
	if ms.givenUp > 0 {
		r.send(peer, GivenUp(ms.givenUp))
	}
	if now.Sub(ms.shownAt[peer]) < repeatEvery {
		return
	}
	for _, m := range [...]*receipt.Milestone{ms.forgotten, r.lackedMilestone(), ms.latest} {
		if m != nil && m.Seating() == r.cfg.Seating() && (m != ms.latest || !r.sharesHistory(s.Statement, m.Height)) {
			ms.shownAt[peer] = now
			r.send(peer, m)
		}
	}
}

// sharesHistory reports whether a statement, which may be nil, attests the signer's own history up to an epoch.
func (r *running) sharesHistory(s *receipt.Statement, epoch uint64) bool {
	if s == nil {
		return false
	}
	own := r.state.Outcomes().At(s.Heads[receipt.Outcomes].Height)
	return own != nil && own.Head == s.Heads[receipt.Outcomes] && own.Height >= epoch
}
