package group

import (
	"encoding/binary"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// An objector is asked for the block that it says it holds, at this interval.
const askObjectorEvery = time.Second

// ProveWithin is how long an objector has to show that block.
const ProveWithin = 10 * time.Second

// A claim says how far a member had gone when its copy was made. A backup stores one as the value of [store.Copied].
// That of any other copy is read from its logs.
//
// Nothing can prove a claim, since the copy of an old moment looks just as that moment did. Peers can only refute it.
type claim struct {
	lapse uint64 // the backup has made up for those up to this one
	round uint64 // the member had signed no block above this

	// These are of this run.
	ofBackup   bool
	disproved  bool // the member has seen a block of its own above round
	objections [charter.MaxSize]objection
	unproved   order.Set // the objectors whose time to show one is over
}

type objection struct{ heardAt, askedAt time.Time }

func (c claim) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, c.lapse), c.round)
}

func readCopying(stored []byte) copying {
	r := codec.NewReader(stored)
	if c := (claim{lapse: r.Uvarint(), round: r.Uvarint(), ofBackup: true}); r.Close() == nil {
		return copying{copied: true, claim: &c}
	}
	return copying{copied: stored != nil}
}

// noteExtent reads the claim of a copy that came with none, once its logs are loaded. The logs of a disk that is not
// intact may lack own blocks, and that disk is nobody's witness in any case.
func (rc *recovery) noteExtent(o *order.Orderer) {
	if rc.copied && rc.claim == nil && rc.integrity != NotIntact {
		rc.claim = &claim{round: max(o.Last(), o.Next()-1)}
	}
}

func (c *copying) fromBackup() bool { return c.claim != nil && c.claim.ofBackup }

// Veto is what speaks against a member's copy. While anything does, its operator's word doesn't count, and it is no
// intact peer. It can still get level with others.
type Veto struct {
	Ahead     bool      // its backup has what its disk lacks
	Lapsed    bool      // the member went on without the backup that it was restored from
	Outrun    bool      // it has seen a block of its own that the copy lacked
	Objectors order.Set // who says that it holds one
}

// Stands reports whether anything speaks against the copy.
func (v Veto) Stands() bool { return v != Veto{} }

// veto leaves out a few objectors that have shown no block, since liars could otherwise hold up a whole group for ever.
// An honest one drops a member's last block only long after a quorum has gone on without that member, and can then
// show the blocks of that quorum.
func (rc *recovery) veto(e *env) Veto {
	c, v := rc.claim, Veto{Ahead: e.backing.rollback.ahead != nil}
	if !rc.copied || c == nil {
		return v
	}
	v.Lapsed, v.Outrun, v.Objectors = c.ofBackup && e.backing.lapses.own() > c.lapse, c.disproved, rc.objectors(e)
	if v.Objectors.Len() < rc.enough() {
		v.Objectors &^= c.unproved
	}
	return v
}

func (rc *recovery) objectors(e *env) (peers order.Set) {
	for peer := range (e.peers &^ e.unlinked).All() {
		if rc.peerStatuses[peer].Yours > rc.claim.round {
			peers = peers.With(peer)
		}
	}
	return peers
}

// challenge asks each objector for its block.
func (m *Member) challenge(now time.Time) {
	c := m.recovery.claim
	if !m.recovery.copied || c == nil {
		return
	}
	if m.state != nil && m.state.order.Latest(m.self) > c.round { // an earlier run may have fetched it
		c.disproved = true
	}
	if c.disproved {
		return
	}
	for peer := range m.recovery.objectors(m.env).All() {
		o := &c.objections[peer]
		if o.heardAt.IsZero() {
			o.heardAt = now
		}
		if m.Reached(now, o.heardAt.Add(ProveWithin)) {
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
