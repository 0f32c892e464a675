package group

import (
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// A disk that is a copy may be a backup, which lacks what its original went on to promise. Among themselves such
// disks look like a sound group, and would pay what that had refused, paused or paid. So a member on a copy
// makes no block, and is nobody's intact peer, until it is level with enough peers that are on originals.
//
// If too few originals are left, only the operators know whether the copies lack anything. Once a quorum of them has
// said that the folders were only moved, copies count as originals. Each gives its word to its own member. The word
// lasts for that run alone and is never stored, so no backup can bring it back.
type copying struct {
	copied  bool   // this member's disk: see [store.Copied]
	claim   *claim // if that came from a backup which may be current
	vouches bool   // its operator has given the word
	excused bool   // a quorum has
}

// IsClaim reports whether a value of [store.Copied] says that the disk came from a backup which may be current.
func IsClaim(copied []byte) bool { return readCopying(time.Time{}, copied).claim != nil }

// factMoved is set from an operator's or a quorum's word until the owner has acted on it: see [State.Moved].
const factMoved store.Fact = "group/moved"

// Copies is what a member knows of copies among itself and the peers that it hears.
type Copies struct {
	Members order.Set // whose disks are copies
	Vouched order.Set // whose operators have said that those were only moved
	// Restored says that too few originals are there for the copies to get level with.
	Restored bool
	// Hopeful says that restored backups may yet supply those, so that the operators have nothing to decide.
	Hopeful bool
	Hearing *Hearing // nil unless the member's own copy came from a backup which may be current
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
	c.Hearing = rc.hearing(e)
	heard, originals, hopeful, needed := 0, 0, 0, rc.originalsNeeded()
	for member, s := range rc.peerStatuses {
		if member == e.self {
			s = PeerStatus{Integrity: rc.integrity, Copied: rc.copied, Vouches: rc.vouches, Backup: BackupStatus{Hopeful: c.Hearing.hopeful()}}
		} else if s.Incarnation == 0 || e.unlinked.Has(member) {
			continue
		}
		if heard++; s.Vouches {
			c.Vouched = c.Vouched.With(member)
		}
		if s.Copied {
			c.Members = c.Members.With(member)
		} else if s.Integrity != NotIntact {
			originals++
		}
		if s.Copied && s.Backup.Hopeful && s.Integrity != NotIntact {
			hopeful++
		}
	}
	tooMany := rc.charter.Size()-c.Members.Len() < needed
	c.Restored = c.Members != 0 && !rc.excused && originals < needed && (tooMany || heard >= rc.charter.Quorum())
	if hopeful == c.Members.Len() { // nothing is amiss so far, so the same is expected of the absent
		hopeful += rc.charter.Size() - heard
	}
	c.Hopeful = c.Restored && originals+hopeful > needed
	return c
}

// NeedOperators reports whether the group can't go on from these copies by itself.
func (c Copies) NeedOperators() bool { return c.Restored && !c.Hopeful }

// TakeForOriginal is for an owner that has called the disk a copy, and finds on opening it that it was wrong.
func (m *Member) TakeForOriginal() { m.recovery.copied = !m.put(store.Copied, nil) }

// Vouch takes the word of the member's operator that the copies were only moved.
func (m *Member) Vouch(now time.Time) {
	m.recovery.vouches = m.put(factMoved, []byte{})
	m.Wake(now)
}

// weighWords excuses the copies on a quorum's word. It forgets all words once they have served, so that none
// counts for a later restore.
func (m *Member) weighWords() {
	switch rc, c := &m.recovery, m.Copies(); {
	case m.err != nil:
	case c.Members == 0 && rc.stage == Sound:
		rc.copying = copying{}
	case !rc.excused && c.Members != 0 && c.Vouched.Len() >= rc.charter.Quorum():
		rc.excused = m.put(factMoved, []byte{})
		m.cfg.Log.Warn("a quorum of operators says that the copied data folders were only moved; going on")
	}
}

// Moved reports whether the group may be going on from copies, on its operators' word alone. The owner then has its
// blocks ask for whatever caution that calls for, until it calls [State.Cautioned].
func (s *State) Moved() bool { return s.disk.Facts.Get(factMoved) != nil }

// Cautioned ends what [State.Moved] reports.
func (s *State) Cautioned() { s.put(factMoved, nil) }
