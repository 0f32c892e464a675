package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

const (
	// noticeFrom is the transit time from which the wait for the next block is worth a message.
	noticeFrom = 10 * time.Millisecond
	// noticesInRound is about the most that a signer sends between two blocks.
	noticesInRound = 8
)

// Notice attests an entry of the ledger between two blocks, where rounds are long because signers are far
// apart. Like a block it raises its author's mark. No block has reported the entry yet, so its point
// goes to the disk, for the check of the ledger after a restart.
type Notice receipt.Statement

// notify attests the payments that the signer has read since its last block, if the next can report them.
func (pr *proposer) notify(now time.Time) {
	if pr.meter.backlog >= noticeFrom { // then messages are slow for want of CPU, and more would only take it
		return
	}
	if pr.follower.state != vetted { // the point on the disk must not be replaced before the ledger has shown it
		return
	}
	transit, mark := pr.order.TransitTime(), pr.marks.own()
	if transit < noticeFrom || pr.standing.Stage() < group.Sound || pr.follower.events > blockEvents || len(pr.follower.reports) == 0 ||
		!pr.confirmations.owesProofs(mark) || !pr.Reached(now, pr.confirmations.noticedAt.Add(transit/noticesInRound)) {
		return
	}
	// Signers that are all near the ledger are near each other. Then a quorum is slow because one of them is short of CPU.
	if pr.roster.Reach(pr.cfg.Charter.Quorum()) < 2*noticeFrom {
		return
	}
	last, ok := pr.follower.lastPaying()
	if !ok || !pr.notes.storeNoticed(last) {
		return
	}
	s := pr.verifier.Sign(pr.self, pr.cfg.Identity, receipt.Heads{receipt.Confirmations: pr.confirmations.chain.At(last.Position).Head})
	pr.marks.raise(pr.self, s.Heads[receipt.Confirmations].Height)
	pr.confirmations.chain.Hear(s)
	pr.confirmations.noticedAt = now
	pr.broadcast(Notice(*s))
}

// noticed is a point that the ledger must still have after a restart.
type noticed struct {
	ledger.Point
	paid []treasury.Span // the templates that the entries up to it confirm, and the order had not; nil if unknown
}

// lastPaying returns the last report that confirms a template. A notice goes no further, so that all it
// tells a client is about payments: see [noticed.superseded].
func (f *follower) lastPaying() (last noticed, ok bool) {
	for _, report := range f.reports {
		for n := range numbers(report.Confirmed...) {
			last = noticed{ledger.Point{Position: report.Position, Hash: report.Hash}, treasury.AddToSpans(last.paid, n)}
		}
	}
	return last, last.paid != nil
}

// superseded reports whether the order has confirmed every payment that the notice attested. A ledger that has the
// applied point then has them all, even if the notice was read from another. The peers' word would not do:
// those that attested the same may be down or lying, or have done so in blocks too few to be applied.
func (p noticed) superseded(t *treasury.Treasury) bool {
	for n := range numbers(p.paid...) {
		if !t.Confirmed(n) {
			return false
		}
	}
	return p.paid != nil && t.LedgerHash() != noHash
}

// haltOnNoticed halts the signer on a stream that lacks the noticed point.
func (f *follower) haltOnNoticed() {
	err := f.noticed.CheckAgainst(f.seen)
	if f.noticed.Position <= f.treasury.Position() {
		f.haltForked(err)
		return
	}
	f.halt(fmt.Sprintf("%v: before its start this signer read a payment there, ahead of its group. Either it followed another "+
		"ledger node then, or this one was restored from a backup, so confirmed payments may be undone", err))
}

// maxNoticedSpans keeps the stored point in the index. Nothing could mend it in a volume.
const maxNoticedSpans = (store.MaxInline - 40) / 16

// notes keeps on the disk what only this signer knows of the ledger.
type notes struct {
	*outbox
	state store.KV
}

// keyNoticed holds the ledger's point at the last [Notice], and the templates that it attested.
var keyNoticed = []byte("\x00replica/noticed")

func (n notes) storeNoticed(p noticed) bool {
	stored := append(binary.BigEndian.AppendUint64(nil, p.Position), p.Hash[:]...)
	for i, s := range p.paid[:min(len(p.paid), maxNoticedSpans)] {
		if i == maxNoticedSpans-1 { // it covers the rest, and so the point gives way no sooner
			s.To = p.paid[len(p.paid)-1].To
		}
		stored = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(stored, s.From), s.To)
	}
	var batch store.Batch
	batch.Set(keyNoticed, stored)
	return n.Err() == nil && n.OK(n.state.Write(&batch)) && n.OK(n.state.Sync())
}

func (n notes) readNoticed() (p noticed) {
	stored, err := n.state.Get(keyNoticed)
	if n.OK(err); len(stored) < 40 {
		return p
	}
	p.Point = ledger.Point{Position: binary.BigEndian.Uint64(stored), Hash: [32]byte(stored[8:])}
	for rest := stored[40:]; len(rest) >= 16; rest = rest[16:] {
		p.paid = append(p.paid, treasury.Span{From: binary.BigEndian.Uint64(rest), To: binary.BigEndian.Uint64(rest[8:])})
	}
	return p
}
