package group

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// A disk that is a copy may be a backup, which lacks what its original went on to promise. Among themselves such
// disks look like a sound group, and would pay what that had refused, paused or paid. So a member on a copy
// makes no block, and is nobody's intact peer, until it is level with enough peers that are on originals.
//
// If too few originals are left, only the operators know whether the copies lack anything: no backup shows that it is
// the latest. Each operator tells its own member that nothing later than its [Member.Point] was acknowledged. Once a
// quorum has, copies count as originals, unless a [Veto] stands against them. Any quorum that then gets level includes an
// honest member whose operator has spoken, so it gets at least to that one's point.
//
// The word lasts for that run alone and is never stored, so no backup can bring it back.
type copying struct {
	copied  bool   // this member's disk: see [store.Copied]
	claim   *claim // nil if that says nothing of how far it goes
	vouches bool   // its operator has given the word
	excused bool   // a quorum has

	shown map[string]uint64 // the epoch of each point that its operator has seen
}

// factMoved is set from an operator's or a quorum's word until the owner has acted on it: see [State.Moved].
const factMoved store.Fact = "group/moved"

// Copies is what a member knows of copies among itself and the peers that it hears.
type Copies struct {
	Members order.Set // whose disks are copies
	Vouched order.Set // whose operators have given their word
	Whole   order.Set // whose disks could bring others level, once copies count
	// Restored says that too few originals are there for the copies to get level with.
	Restored bool
	Veto     Veto // against the member's own copy
}

// witnesses returns with how many intact peers the signer must be level.
func (rc *recovery) witnesses() int {
	if rc.copied && !rc.excused {
		return rc.originalsNeeded()
	}
	return rc.charter.Quorum() - 1
}

// originalsNeeded is the number of witnesses for a copy. A lone member's copy needs its operator.
func (rc *recovery) originalsNeeded() int { return max(rc.charter.Quorum()-1, 1) }

// Copies surveys the latest statuses.
func (m *Member) Copies() Copies { return m.recovery.survey(m.env) }

// Copies is [Member.Copies].
func (s *Standing) Copies() Copies { return s.recovery.survey(s.transfer.env) }

func (rc *recovery) survey(e *env) (c Copies) {
	c.Veto = rc.veto(e)
	heard, originals, needed := 0, 0, rc.originalsNeeded()
	for member, s := range rc.peerStatuses {
		if member == e.self {
			s = PeerStatus{Integrity: rc.integrity}
			rc.describeCopy(e, &s)
		} else if s.Incarnation == 0 || e.unlinked.Has(member) {
			continue
		}
		if heard++; s.Vouches {
			c.Vouched = c.Vouched.With(member)
		}
		if s.Integrity != NotIntact {
			c.Whole = c.Whole.With(member)
		}
		if s.Copied {
			c.Members = c.Members.With(member)
		} else if s.Integrity != NotIntact {
			originals++
		}
	}
	tooMany := rc.charter.Size()-c.Members.Len() < needed
	c.Restored = c.Members != 0 && !rc.excused && originals < needed && (tooMany || heard >= rc.charter.Quorum())
	return c
}

// describeCopy completes the member's own status.
func (rc *recovery) describeCopy(e *env, s *PeerStatus) {
	s.Copied, s.Vouches = rc.copied, rc.vouches
	if rc.veto(e).Stands() {
		s.Integrity, s.Vouches = NotIntact, false
	} else if e.backing.unchecked() {
		s.Integrity = NotIntact
	}
}

// TakeForOriginal is for an owner that has called the disk a copy, and finds on opening it that it was wrong.
func (m *Member) TakeForOriginal() { m.recovery.copied = !m.put(store.Copied, nil) }

// Point names the member's state to its operator, by its epoch and outcome, or is "" if it has none. Copies that hear
// each other fetch what they lack, so they soon have one point.
func (m *Member) Point() string {
	if m.state == nil {
		return ""
	}
	rc, head := &m.recovery, m.state.outcomes.Head()
	name := fmt.Sprintf("%d-%x", head.Height, head.Hash[:4])
	if rc.shown == nil {
		rc.shown = map[string]uint64{}
	}
	rc.shown[name] = head.Height
	return name
}

// Further returns the peers that say that they are past the member's point. It must have one.
func (m *Member) Further() (peers order.Set) {
	for peer := range (m.peers &^ m.unlinked).All() {
		if m.recovery.peerStatuses[peer].Frontier.Next > m.state.order.Next() {
			peers = peers.With(peer)
		}
	}
	return peers
}

// Vouch takes the word of the member's operator that nothing later than a point was acknowledged. The member may have
// fetched more since it showed that point, which only adds to what it keeps.
func (m *Member) Vouch(now time.Time, point string) error {
	if epoch, shown := m.recovery.shown[point]; !shown || m.state == nil || m.state.order.Next() <= epoch {
		return fmt.Errorf("this signer stands at another point than %q", point)
	} else if m.Copies().Veto.Stands() {
		return errors.New("this signer's copy is out of date")
	} else if err := m.Unwitnessed(); err != nil {
		return err
	}
	m.cfg.Log.Warn("the operator says that nothing later was acknowledged", "point", point)
	m.recovery.vouches = m.put(factMoved, []byte{})
	m.Wake(now)
	return m.err
}

// weighWords excuses the copies on a quorum's word, if they are enough to get level. It forgets all words once they have served, so that none
// counts for a later restore.
func (m *Member) weighWords() {
	switch rc, c := &m.recovery, m.Copies(); {
	case m.err != nil:
	case c.Members == 0 && rc.stage == Sound:
		rc.copying = copying{}
	case !rc.excused && c.Members != 0 && c.Vouched.Len() >= rc.charter.Quorum() && c.Whole.Len() >= rc.charter.Quorum()-1:
		rc.excused = m.put(factMoved, []byte{})
		m.cfg.Log.Warn("a quorum of operators says that the copied data folders lack nothing; going on")
	}
}

// Moved reports whether the group may be going on from copies, on its operators' word alone. The owner then has its
// blocks ask for whatever caution that calls for, until it calls [State.Cautioned].
func (s *State) Moved() bool { return s.disk.Facts.Get(factMoved) != nil }

// Cautioned ends what [State.Moved] reports.
func (s *State) Cautioned() { s.put(factMoved, nil) }
