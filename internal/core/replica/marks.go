package replica

import (
	"quorate/internal/core/group"
	"quorate/internal/core/order"
)

// marks holds how far each signer has attested the ledger. Reads wait for those of a quorum: see [answerer].
type marks struct {
	self  int
	order group.Rounds

	of     []uint64 // by signer: the highest Content.Mark in its latest sure block, and those after it
	sureIn []uint64 // by signer: the round of its latest block that is not Content.Unsure

	ownRound uint64  // of the latest of its own blocks that the signer has seen
	attested bool    // it has attested since its start, so its old blocks no longer say all
	end      *uint64 // see [marks.capOwn]; nil before that
}

func (m *marks) own() uint64 { return m.of[m.self] }

// raise notes that a signer has just attested a position.
func (m *marks) raise(signer int, mark uint64) {
	m.of[signer], m.attested = max(m.of[signer], mark), m.attested || signer == m.self
}

// capOwn takes the ledger's end, as a stream first shows it. What the signer has attested beyond that was read from
// another ledger, and would hold up every read that needs the signer.
func (m *marks) capOwn(end uint64) { m.of[m.self], m.end = min(m.of[m.self], end), &end }

// noteBlock believes a peer that is sure of a lower mark than it had, as a poll does. After a restart the signer
// believes its own blocks likewise, or they would undo [marks.capOwn]. It is unsure until it has read the ledger.
func (m *marks) noteBlock(b *order.Block) {
	c := content(b)
	mark, lastWord := c.Mark, b.Round >= m.order.Latest(b.Author)
	if b.Author == m.self {
		lastWord, m.ownRound = b.Round > m.ownRound && !m.attested, max(m.ownRound, b.Round)
		if m.end != nil { // it may have been signed before the cap. A later one's mark has been raised already.
			mark = min(mark, *m.end)
		}
	}
	if !c.Unsure && lastWord && b.Round > m.sureIn[b.Author] {
		m.of[b.Author] = mark
	} else if b.Round >= m.sureIn[b.Author] {
		m.of[b.Author] = max(m.of[b.Author], mark)
	}
	if !c.Unsure {
		m.sureIn[b.Author] = max(m.sureIn[b.Author], b.Round)
	}
}
