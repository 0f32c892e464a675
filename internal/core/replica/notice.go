package replica

import (
	"encoding/binary"
	"time"

	"quorate/internal/core/ledger"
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
func (pr *proposer) notify(now time.Time) {
	if pr.meter.backlog >= noticeFrom { // then messages are slow for want of CPU, and more would only take it
		return
	}
	transit, mark := pr.order.TransitTime(), pr.answerer.marks[pr.self]
	if transit < noticeFrom || pr.recovery.stage < sound || pr.follower.events > blockEvents || len(pr.follower.reports) == 0 ||
		!pr.confirmations.owesProofs(mark) || !pr.reached(now, pr.confirmations.noticedAt.Add(transit/noticesInRound)) {
		return
	}
	// Signers that are all near the ledger are near each other. Then a quorum is slow because one of them is short of CPU.
	if pr.roster.Reach(pr.group.Quorum) < 2*noticeFrom {
		return
	}
	last := pr.follower.reports[len(pr.follower.reports)-1]
	if !pr.storeNoticed(ledger.Point{Position: last.Position, Hash: last.Hash}) {
		return
	}
	s := pr.attest(receipt.Heads{receipt.Confirmations: pr.confirmations.chain.Head()})
	pr.answerer.noteMark(pr.self, s.Heads[receipt.Confirmations].Height)
	pr.confirmations.chain.Hear(s)
	pr.confirmations.noticedAt = now
	pr.broadcast(Notice(*s))
}

// storeNoticed keeps a point that the ledger must still have after a restart.
func (e *env) storeNoticed(p ledger.Point) bool {
	return e.set(keyNoticed, append(binary.BigEndian.AppendUint64(nil, p.Position), p.Hash[:]...)) && e.ok(e.disk.State.Sync())
}
