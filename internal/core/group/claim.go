package group

import (
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// objectWithin is how long a restored member waits for more than a quorum. Any peer may know that its backup was put back in time.
const objectWithin = 2 * time.Second

// An objector is asked for the block that it says it holds, at this interval and for this long.
const askObjectorEvery, proveWithin = time.Second, 10 * time.Second

// A claim says that a copy came from a backup which its member always waited for. It is the value of [store.Copied],
// so whatever finds the disk to have been copied again voids it.
//
// Such a copy becomes an original once it is one of a quorum of originals and current backups, and no peer knows that
// the member went further. That quorum shares three members with any that acknowledged a request, so one has it even
// if two backups went back in time. A backup that has lapsed lacks its last blocks, and so can't be one of them.
type claim struct {
	lapse uint64 // the backup has made up for those up to this one
	round uint64 // the member had signed no block above this

	// These are of this run.
	madeAt     time.Time
	disproved  bool // a peer has shown a block of the member's above round
	objections [charter.MaxSize]objection
	unproved   order.Set // the objectors whose time to show one is over
}

type objection struct{ heardAt, askedAt time.Time }

func (c claim) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, c.lapse), c.round)
}

func readCopying(now time.Time, stored []byte) copying {
	r := codec.NewReader(stored)
	if c := (claim{lapse: r.Uvarint(), round: r.Uvarint(), madeAt: now}); r.Close() == nil {
		return copying{copied: true, claim: &c}
	}
	return copying{copied: stored != nil}
}

// Hearing is what the peers have said of the backup from which a member was restored.
type Hearing struct {
	Lapsed    bool      // the member went on without it
	Objectors order.Set // who holds a block of the member that it lacks
	Lacking   int       // how many more peers must answer from an original or a current backup
	alleging  order.Set // the objectors, with those that have lost their say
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
	if h.alleging = h.Objectors; !rc.claim.disproved && h.Objectors.Len() < rc.enough() {
		h.Objectors &^= rc.claim.unproved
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

// challenge asks each objector for the block, since liars could otherwise hold up the restore of a whole group for ever. A
// few that show none count as absent. An honest one drops a member's last block only long after a quorum has gone on
// without that member, and can then show the blocks of that quorum.
func (m *Member) challenge(now time.Time, objectors order.Set) {
	c := m.recovery.claim
	for peer := range objectors.All() {
		o := &c.objections[peer]
		if o.heardAt.IsZero() {
			o.heardAt = now
		}
		if m.Reached(now, o.heardAt.Add(proveWithin)) {
			c.unproved = c.unproved.With(peer)
		}
		if m.Reached(now, o.askedAt.Add(askObjectorEvery)) {
			o.askedAt = now
			m.send(peer, FetchSince(m.recovery.peerStatuses[peer].Yours))
		}
	}
}

// hearProof takes a message from a peer, whether the member has a state or not.
func (m *Member) hearProof(message Message) {
	if b, ok := message.(*order.Block); ok && m.recovery.claim != nil && b.Author == m.self {
		m.recovery.claim.disproved = m.recovery.claim.disproved || b.Round > m.recovery.claim.round
	}
}

// weighClaim makes an original of a restored disk that has proved to be current.
func (m *Member) weighClaim(now time.Time) {
	rc := &m.recovery
	h := rc.hearing(m.env)
	if h != nil && !rc.claim.disproved {
		m.challenge(now, h.alleging)
		h = rc.hearing(m.env)
	}
	if !h.hopeful() || h.Lacking > 0 {
		return
	}
	if (h.unheard == 0 || m.Reached(now, rc.claim.madeAt.Add(objectWithin))) && m.put(store.Copied, nil) {
		rc.copied = false
		m.counts.Upheld++
		m.cfg.Log.Info("the peers confirm that the backup was current")
	}
}
