package replica

import (
	"encoding/binary"
	"time"

	"quorate/internal/core/receipt"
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
func (r *Replica) notify(now time.Time) {
	if r.meter.backlog >= noticeFrom { // then messages are slow for want of CPU, and more would only take it
		return
	}
	transit, mark := r.order.TransitTime(), r.answerer.marks[r.self]
	if transit < noticeFrom || r.recovery.stage < sound || r.follower.events > blockEvents || len(r.follower.reports) == 0 ||
		!r.confirmations.owesProofs(mark) || !r.reached(now, r.confirmations.noticedAt.Add(transit/noticesInRound)) {
		return
	}
	// Signers that are all near the ledger are near each other. Then a quorum is slow because one of them is short of CPU.
	if r.roster.Reach(r.group.Quorum) < 2*noticeFrom {
		return
	}
	last := r.follower.reports[len(r.follower.reports)-1]
	if !r.set(keyNoticed, append(binary.BigEndian.AppendUint64(nil, last.Position), last.Hash[:]...)) || !r.ok(r.disk.State.Sync()) {
		return
	}
	s := r.attest(r.self, r.cfg.Identity, receipt.Heads{receipt.Confirmations: r.confirmations.chain.Head()})
	r.answerer.noteMark(r.self, s.Heads[receipt.Confirmations].Height)
	r.confirmations.chain.Hear(s)
	r.confirmations.noticedAt = now
	r.broadcast(Notice(*s))
}
