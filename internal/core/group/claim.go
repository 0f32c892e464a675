package group

import (
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// objectWithin is how long a restored member waits for more than a quorum. Any peer may know that its backup was put back in time.
const objectWithin = 2 * time.Second

// A claim says that a copy came from a backup which its member always waited for. It is the value of [store.Copied],
// so whatever finds the disk to have been copied again voids it.
//
// Such a copy becomes an original once it is one of a quorum of originals and current backups, and no peer knows that
// the member went further. That quorum shares three members with any that acknowledged a request, so one has it even
// if two backups went back in time. A backup that has lapsed lacks its last blocks, and so can't be one of them.
type claim struct {
	lapse uint64 // the backup has made up for those up to this one
	round uint64 // the member had signed no block above this

	madeAt time.Time // in this run
}

func (c claim) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, c.lapse), c.round)
}

func readCopying(now time.Time, stored []byte) copying {
	r := codec.NewReader(stored)
	if c := (claim{r.Uvarint(), r.Uvarint(), now}); r.Close() == nil {
		return copying{copied: true, claim: &c}
	}
	return copying{copied: stored != nil}
}

// Hearing is what the peers have said of the backup from which a member was restored.
type Hearing struct {
	Lapsed    bool      // the member went on without it
	Objectors order.Set // who holds a block of the member that it lacks
	Lacking   int       // how many more peers must answer from an original or a current backup
	unheard   order.Set
}

func (h *Hearing) hopeful() bool { return h != nil && !h.Lapsed && h.Objectors == 0 }

// hearing returns nil unless the member's disk is a copy with a claim.
func (rc *recovery) hearing(e *env) *Hearing {
	if !rc.copied || rc.claim == nil {
		return nil
	}
	h, current := new(Hearing), 0
	for peer := range e.peers.All() {
		switch s := &rc.peerStatuses[peer]; {
		case s.Incarnation == 0 || e.unlinked.Has(peer):
			h.unheard = h.unheard.With(peer)
		case s.Yours > rc.claim.round:
			h.Objectors = h.Objectors.With(peer)
		case s.current(e.backing.lapses.latest[peer]):
			current++
		}
	}
	h.Lapsed, h.Lacking = e.backing.lapses.own() > rc.claim.lapse, max(rc.charter.Quorum()-1-current, 0)
	return h
}

// current reports whether the sender is on an original, or on a backup that has made up for its last lapse. A restored
// member is hopeful until it hears of a lapse, so its hope counts only once it lists that.
func (s *PeerStatus) current(last Lapse) bool {
	knows := last.Number == 0 || slices.Contains(s.Backup.Lapses, last)
	return s.Backup.Witness && s.Integrity != NotIntact && (!s.Copied || s.Backup.Hopeful && knows)
}

// weighClaim makes an original of a restored disk that has proved to be current.
func (m *Member) weighClaim(now time.Time) {
	rc := &m.recovery
	h := rc.hearing(m.env)
	if !h.hopeful() || h.Lacking > 0 {
		return
	}
	if (h.unheard == 0 || m.Reached(now, rc.claim.madeAt.Add(objectWithin))) && m.put(store.Copied, nil) {
		rc.copied = false
		m.counts.Upheld++
		m.cfg.Log.Info("the peers confirm that the backup was current")
	}
}
