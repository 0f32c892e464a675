package group

import (
	"time"

	"quorate/internal/core/order"
)

// held is something that the member has signed, and may neither send nor count until its backup has met an ask.
type held[T any] struct {
	signed *T // nil for nothing
	ask    uint64
}

// release returns what is held, once it may go out.
func (h *held[T]) release(b *backing) (signed *T) {
	if b.allows(h.ask) {
		signed, h.signed = h.signed, nil
	}
	return signed
}

// releaseBlock gives the member's own block to the order and the peers, if it may. Until then the block decides
// nothing, and no fetch can find it.
func (s *State) releaseBlock(now time.Time) {
	if b := s.unsent.release(s.backing); b != nil {
		s.order.Admit(now, b)
		s.storeAccepted()
		s.Broadcast(s.peers, b.Bytes)
	}
}

// covers reports whether the backup has all that was in the logs when the state was loaded, or needn't.
//
// Until then they may hold an own block that was never released. The order has that like any other, so the member
// sends none of its own blocks, and doesn't settle.
func (b *backing) covers() bool { return b.allows(b.first) || b.spares() }

// stops reports whether a message must not leave.
func (b *backing) stops(m Outgoing) bool {
	return !b.covers() && order.IsBlock(m.Data) && b.parser.BlocksOf(b.self)(m.Data)
}

// Bound reports whether all that the member signs must first be in its backup.
func (s *Standing) Bound() bool { return s.transfer.backing.bound }

// AwaitsBackup reports whether the member has waited for its backup for longer than a lapse takes.
func (s *Standing) AwaitsBackup(now time.Time) bool {
	b := s.transfer.backing
	return b.slow && now.Sub(b.awaitedAt) >= NoQuorumAfter
}
