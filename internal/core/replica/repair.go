package replica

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
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// searchStep is how many bytes a suspended signer checks at a time. That takes a few milliseconds.
const searchStep = 2 << 20

var errDamaged = unknownOutcome(request.CodeUnavailable, "this signer is repairing the part of its disk that holds the answer")

// repairer keeps the list of damaged segments, and has them mended from the peers.
//
// The state stays in use meanwhile, since most pages are seldom read. If the plan needs a bad one, the signer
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
	if p.ok(err); err != nil { // an earlier error may be one that the replica outlives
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

// misleadingIDs is like misleading, for the id index alone.
func (p *repairer) misleadingIDs() bool {
	for id, harm := range p.damaged {
		if harm == checkpoint.Wrong && treasury.IndexesIDs(id) {
			return true
		}
	}
	return false
}

// examine brings the list up to date for one segment.
func (p *repairer) examine(id string) {
	harm, err := checkpoint.Examine(p.disk.State, id)
	listed := p.damaged[id] != checkpoint.Unharmed
	switch {
	case !p.ok(err):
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
	if !p.searching || !p.suspended() || p.err != nil || !p.reached(now, p.searchedAt.Add(probeInterval)) {
		return
	}
	done, err := checkpoint.Scrub(p.disk.State, p.searchFrom, searchStep)
	if !p.ok(err) {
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
	p.wake(now.Add(probeInterval / 2))
	if !p.ok(err) {
		return
	}
	for _, id := range tried { // even if the peer failed: the bad page may have been written anew
		p.examine(id)
	}
}

// repair deals with all damage that has been met, by whomever.
func (r *Replica) repair(now time.Time) {
	p := &r.repairer
	if bad, ok := errors.AsType[*store.BadValue](r.err); ok {
		r.suspend(now)
		r.noteBadKey(bad.Key)
		id, _ := checkpoint.SegmentID(bad.Key)
		if p.worthTrying = p.damaged[id] == checkpoint.Unharmed; p.worthTrying { // as after a stowed block was bad
			p.retriedAt = now
		}
	}
	r.noteBadKeys()
	p.search(now)
	if r.err != nil {
		return
	}
	peers := r.peers &^ r.monitor.unlinked
	if source, busy := r.transfer.copier.Source(); busy { // it freezes one state for this signer at a time
		peers = peers.Without(source)
	}
	p.mend(now, peers)
	switch {
	case r.running != nil && p.misleading():
		r.suspend(now)
	case p.suspended() && p.worthTrying && r.reached(now, p.retriedAt.Add(probeInterval)):
		r.resume(now)
		r.wake(now)
	}
	if store.IsBadValue(r.err) { // the load met more
		r.repair(now)
	}
}

// noteBadKeys examines each segment once, and only if it is not listed: an examination meets its bad pages again.
func (r *Replica) noteBadKeys() {
	examined := map[string]bool{}
	for _, key := range r.disk.State.TakeBadKeys() {
		id, replicated := checkpoint.SegmentID(key)
		if !replicated || !examined[id] && r.repairer.damaged[id] == checkpoint.Unharmed {
			examined[id] = true
			r.noteBadKey(key)
		}
	}
}

func (r *Replica) noteBadKey(key []byte) {
	id, replicated := checkpoint.SegmentID(key)
	switch {
	case r.err != nil:
	case replicated:
		r.repairer.examine(id)
	case r.running != nil && r.running.storage.stored.certified():
		r.ok(checkpoint.MendOwn(r.disk.State, key, r.running.storage.stored.Append(nil)))
	default:
		_, _, err := checkpoint.ReadStatus(r.disk.State)
		if store.IsBadValue(err) {
			_, err = restoreProof(r.disk.State, r.parser, r.repairer.proof)
		}
		if r.ok(err) {
			r.ok(checkpoint.MendOwn(r.disk.State, key, nil))
		}
	}
}

// suspend drops the state in memory, with all that it was about to send but for catch-up traffic. That rests on the
// disk alone, and each lost query or reply would cost a repair a timeout.
func (r *Replica) suspend(now time.Time) {
	var mark, from uint64
	if s := r.running; s != nil {
		s.calls.fail(errRecovering)
		mark, from = s.answerer.marks[r.self], s.storage.stored.oldest
	}
	if store.IsBadValue(r.err) {
		r.err = nil
	}
	bulk := slices.DeleteFunc(r.out.Send, func(o Outgoing) bool { return !o.Bulk })
	r.out = Effects{Send: bulk, Serve: r.out.Serve, Sync: r.out.Sync, EndStream: true, Wake: now}
	r.repairer.keepMark(mark, from)
	if r.cfg.Filters != nil && r.repairer.misleadingIDs() {
		r.ok(r.cfg.Filters.Drop())
	}
	if !r.repairer.suspended() {
		r.repairer.suspendedAt = now
	}
	r.repairer.searching = true
	r.dropState()
	r.repairer.floor = r.repairer.storedEpoch()
}

// resume loads the disk's state, if that is whole. A [store.BadValue] is left for [Replica.repair].
func (r *Replica) resume(now time.Time) {
	p := &r.repairer
	whole := r.prepareState() && r.ok(repeatProof(r.disk.State))
	p.refresh()
	switch p.worthTrying = false; {
	case r.err != nil:
	case !whole:
		p.suspendedAt, p.floor = time.Time{}, r.repairer.storedEpoch()
		if r.cfg.Filters != nil { // nothing will show that the copy has the same ids
			r.ok(r.cfg.Filters.Drop())
		}
	case p.misleading():
		r.suspend(now)
	default:
		if r.load(now); r.err == nil {
			p.suspendedAt = time.Time{}
		}
		if r.err == nil && r.get(keyEpoch) == nil && r.set(keyEpoch, withoutCertificate(r.running.storage.stored.StateProof)) {
			r.ok(r.disk.State.Flush()) // as in repeatProof
		}
	}
}

// keepMark stores the signer's own mark, since a copy may take it past the blocks that hold it.
// It takes the mark that is known, and the first round of the log that may hold a higher one.
func (p *repairer) keepMark(mark, from uint64) {
	stored, _ := binary.Uvarint(p.get(keyMark))
	mark = max(mark, stored)
	p.ok(p.disk.Blocks.Read(from, func(_ uint64, data []byte) bool {
		if b, err := p.parser.decodeBlock(data); err == nil && b.Author == p.self {
			mark = max(mark, content(b).Mark)
		}
		return true
	}))
	p.set(keyMark, binary.AppendUvarint(nil, mark))
}

// storedEpoch returns the epoch that a copy must include for the signer to remain intact: it has dropped
// the blocks before that. If the disk no longer says, the signer is no longer intact.
func (p *repairer) storedEpoch() uint64 {
	proof, err := storedProof(p.disk.State)
	if p.ok(err); proof != nil {
		p.proof = proof
		return proof.Epoch
	}
	epoch, known := binary.Uvarint(p.get(keyEpoch))
	rc := p.recovery
	loses := known <= 0 && (rc.integrity != NotIntact || rc.gaps != nil && rc.gaps.integrity != NotIntact)
	if loses && p.set(keyIntegrity, notIntact(rc.gaps)) && p.ok(p.disk.State.Sync()) {
		rc.integrity, rc.gaps = readIntegrity(notIntact(rc.gaps))
	}
	return epoch
}
