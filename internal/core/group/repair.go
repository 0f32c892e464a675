package group

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

// searchStep is how many bytes a suspended signer checks at a time. That takes a few milliseconds.
const searchStep = 2 << 20

// repairer keeps the list of damaged segments, and has them mended from the peers.
//
// The state stays in use meanwhile, since most pages are seldom read. If the machine needs a bad one, the signer
// suspends: it drops what it has in memory, as in a restart, and loads that again once a segment is mended. It
// still serves its other segments, and its history, so that a peer with an older state can derive the page. If the
// peers have moved on and no longer have the page, it copies their state.
// Its logs are untouched and its state never goes back, so it stays intact.
type repairer struct {
	*env
	recovery *recovery
	mender   *catchup.Mender

	damaged map[string]checkpoint.Harm // as on the disk
	mended  uint64

	suspendedAt time.Time // zero unless damage keeps the state from being loaded
	worthTrying bool      // a load may get further than the last one
	retriedAt   time.Time // when it last suspended though no segment was to blame
	floor       uint64    // the epoch of the disk's state while it is suspended

	searching  bool   // for more damage: from each suspension until a pass ends
	searchFrom string // a segment's id
	searchedAt time.Time

	proof *catchup.StateProof // the last that it read from the disk while suspended, or nil
}

func (p *repairer) suspended() bool { return !p.suspendedAt.IsZero() }

func (p *repairer) detail() string {
	return fmt.Sprintf("fetching %d damaged segments of the state from peers: it waits for their pages as of epoch %d, or for a later state that is whole",
		len(p.damaged), p.floor)
}

// certified returns the checkpoint up to which a suspended signer can prove its history, if any.
func (p *repairer) certified() (c catchup.Certified, ok bool) {
	if !p.suspended() || p.proof == nil || len(p.proof.Statements) == 0 {
		return c, false
	}
	return catchup.Certified{Epoch: p.proof.Epoch, Certificate: p.proof.Certificate}, true
}

// refresh reads the list from the disk.
func (p *repairer) refresh() {
	damaged, err := checkpoint.Damaged(p.disk.State)
	if p.OK(err); err != nil { // an earlier error may be one that the member outlives
		return
	}
	for _, id := range slices.Sorted(maps.Keys(p.damaged)) {
		if damaged[id] == checkpoint.Unharmed { // a copy of the state has replaced it
			p.noteMended(id)
		}
	}
	p.damaged = damaged
}

func (p *repairer) noteMended(id string) {
	p.cfg.Log.Info("a damaged segment is whole again", "segment", []byte(id))
	p.mended++
}

// misleading reports whether a read could give a wrong page, and no error.
func (p *repairer) misleading() bool {
	return len(p.damaged) > 0 && slices.Contains(slices.Collect(maps.Values(p.damaged)), checkpoint.Wrong)
}

// distrustWrong has the application drop what it may have cached of a wrong page.
func (p *repairer) distrustWrong(app Application) {
	for _, id := range slices.Sorted(maps.Keys(p.damaged)) {
		if p.damaged[id] == checkpoint.Wrong {
			p.OK(app.Distrust(id))
		}
	}
}

// examine brings the list up to date for one segment.
func (p *repairer) examine(id string) {
	harm, err := checkpoint.Examine(p.disk.State, id)
	listed := p.damaged[id] != checkpoint.Unharmed
	switch {
	case !p.OK(err):
	case harm == checkpoint.Unharmed && listed:
		delete(p.damaged, id)
		p.noteMended(id)
		p.worthTrying = true
	case harm == checkpoint.Unharmed:
	case !listed:
		p.cfg.Log.Warn("a segment of the state is damaged; fetching it from a peer", "segment", []byte(id))
		fallthrough
	default:
		p.damaged[id] = max(p.damaged[id], harm)
	}
}

// search looks for more damage while the signer is suspended, a step at a time. A load stops at its first bad page,
// so each would otherwise cost a suspension of its own.
func (p *repairer) search(now time.Time) {
	if !p.searching || !p.suspended() || p.err != nil || !p.Reached(now, p.searchedAt.Add(probeInterval)) {
		return
	}
	done, err := checkpoint.Scrub(p.disk.State, p.searchFrom, searchStep)
	if !p.OK(err) {
		return
	}
	p.searching, p.searchFrom, p.searchedAt = done.Next != "", done.Next, now
	for _, id := range done.Damaged {
		if p.damaged[id] == checkpoint.Unharmed {
			p.examine(id)
		}
	}
}

// mend asks the given peers for the damaged segments.
func (p *repairer) mend(now time.Time, peers order.Set) {
	if len(p.damaged) == 0 && !p.mender.Busy() {
		return
	}
	tried, asks, err := p.mender.Advance(now, slices.Sorted(maps.Keys(p.damaged)), peers)
	p.ask(asks)
	p.Wake(now.Add(probeInterval / 2))
	if !p.OK(err) {
		return
	}
	for _, id := range tried { // even if the peer failed: the bad page may have been written anew
		p.examine(id)
	}
}

// repair deals with all damage that has been met, by whomever.
func (m *Member) repair(now time.Time) {
	p := &m.repairer
	if bad, ok := errors.AsType[*store.BadValue](m.err); ok {
		m.suspend(now)
		m.noteBadKey(bad.Key)
		id, _ := checkpoint.SegmentID(bad.Key)
		if p.worthTrying = p.damaged[id] == checkpoint.Unharmed; p.worthTrying { // as after a stowed block was bad
			p.retriedAt = now
		}
	}
	m.noteBadKeys()
	p.search(now)
	if m.err != nil {
		return
	}
	peers := m.peers &^ m.unlinked
	if source, busy := m.transfer.copier.Source(); busy { // it freezes one state for this signer at a time
		peers = peers.Without(source)
	}
	p.mend(now, peers)
	switch {
	case m.state != nil && p.misleading():
		m.suspend(now)
	case p.suspended() && p.worthTrying && m.Reached(now, p.retriedAt.Add(probeInterval)):
		m.resume(now)
		m.Wake(now)
	}
	if store.IsBadValue(m.err) { // the load met more
		m.repair(now)
	}
}

// noteBadKeys examines each segment once, and only if it is not listed: an examination meets its bad pages again.
func (m *Member) noteBadKeys() {
	examined := map[string]bool{}
	for _, key := range m.disk.State.TakeBadKeys() {
		id, replicated := checkpoint.SegmentID(key)
		if !replicated || !examined[id] && m.repairer.damaged[id] == checkpoint.Unharmed {
			examined[id] = true
			m.noteBadKey(key)
		}
	}
}

func (m *Member) noteBadKey(key []byte) {
	id, replicated := checkpoint.SegmentID(key)
	switch {
	case m.err != nil:
	case replicated:
		m.repairer.examine(id)
	case m.state != nil && m.state.storage.stored.certified():
		m.OK(checkpoint.MendOwn(m.disk.State, key, m.state.storage.stored.Append(nil)))
	default:
		_, _, err := checkpoint.ReadStatus(m.disk.State)
		if store.IsBadValue(err) {
			_, err = m.restoreProof(m.repairer.proof)
		}
		if m.OK(err) {
			m.OK(checkpoint.MendOwn(m.disk.State, key, nil))
		}
	}
}

// suspend drops the state in memory, with all that it was about to send but for catch-up traffic. That rests on the
// disk alone, and each lost query or reply would cost a repair a timeout.
func (m *Member) suspend(now time.Time) {
	m.callOff()
	var mark, from uint64
	if s := m.state; s != nil {
		mark, from = s.machine.Mark(), s.storage.stored.oldest
	}
	if store.IsBadValue(m.err) {
		m.err = nil
	}
	bulk := slices.DeleteFunc(m.out.Send, func(o Outgoing) bool { return !o.Bulk })
	m.out = Effects{Send: bulk, Serve: m.out.Serve, Sync: m.out.Sync, Backup: m.out.Backup, Wake: now}
	m.repairer.keepMark(mark, from)
	m.repairer.distrustWrong(m.app)
	if !m.repairer.suspended() {
		m.repairer.suspendedAt = now
	}
	m.repairer.searching = true
	m.dropState()
	m.repairer.floor = m.repairer.storedEpoch()
}

// resume loads the disk's state, if that is whole. A [store.BadValue] is left for [Member.repair].
func (m *Member) resume(now time.Time) {
	p := &m.repairer
	whole := m.prepareState()
	if whole { // before the load, which damage may stop
		if proof, err := storedProof(m.disk.State); m.OK(err) && proof != nil {
			m.OK(m.repeatProof(*proof))
		}
	}
	p.refresh()
	switch p.worthTrying = false; {
	case m.err != nil:
	case !whole:
		p.suspendedAt, p.floor = time.Time{}, m.repairer.storedEpoch()
		m.OK(m.app.Distrust(AllSegments)) // nothing will show that a copy has the same pages
	case p.misleading():
		m.suspend(now)
	default:
		if m.load(now); m.err == nil {
			p.suspendedAt = time.Time{}
		}
		if m.err == nil && m.disk.Facts.Get(factFloor) == nil { // a state that was just founded has no stored proof
			m.OK(m.repeatProof(m.state.storage.stored.StateProof))
		}
	}
}

// keepMark stores the signer's own mark, since a copy may take it past the blocks that hold it.
// It takes the mark that is known, and the first round of the log that may hold a higher one.
func (p *repairer) keepMark(mark, from uint64) {
	mark = max(mark, p.storedMark())
	p.OK(p.disk.Blocks.Read(from, func(_ uint64, data []byte) bool {
		if b, err := p.parser.decodeBlock(data); err == nil && b.Author == p.self {
			mark = max(mark, word(b).Mark)
		}
		return true
	}))
	p.put(factMark, binary.AppendUvarint(nil, mark))
}

// storedEpoch returns the epoch that a copy must include for the signer to remain intact: it has dropped
// the blocks before that. If the disk no longer says, the signer is no longer intact.
func (p *repairer) storedEpoch() uint64 {
	proof, err := storedProof(p.disk.State)
	if p.OK(err); proof != nil {
		p.proof = proof
		return proof.Epoch
	}
	epoch, known := binary.Uvarint(p.disk.Facts.Get(factFloor))
	rc := p.recovery
	loses := known <= 0 && (rc.integrity != NotIntact || rc.gaps != nil && rc.gaps.integrity != NotIntact)
	if loses && p.put(factIntegrity, notIntact(rc.gaps)) {
		rc.integrity, rc.gaps = readIntegrity(notIntact(rc.gaps))
	}
	return epoch
}
