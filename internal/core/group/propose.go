package group

import (
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// Proposal is what the owner puts in a block.
type Proposal struct {
	Payload   []byte
	Content   Content      // as the [Codec] would decode Payload
	Confirmed receipt.Head // of the owner's own chain, which the block attests beside the outcomes
	Urgent    bool         // the payload is worth running rounds for
	Sounds    bool         // every peer can read an [order.Sounding], so those may leave with the block
}

// Due takes whether the owner wants rounds, and reports whether to call [State.Propose] now. The group itself needs
// them while the member is [Settling], and while its [Rounds] are active.
func (s *State) Due(now time.Time, wanted bool) bool {
	wanted = wanted && s.recovery.stage >= Settling
	if s.standing.want(now, wanted); !wanted || s.err != nil {
		return false
	}
	// A block that is made during a sync would leave no sooner. And that sync could store its round in the log's
	// mark without the block: after damage the member would then wait for a block that nobody has.
	if s.unsent.signed != nil || s.lanes.logs.running != nil {
		return false
	}
	if s.outrunsMachine() {
		return false
	}
	due, ok := s.order.Due(now)
	return ok && s.Reached(now, due)
}

// Propose signs and stores the block that is due, which goes out once it is durable. It reports false if the member has failed.
func (s *State) Propose(now time.Time, p Proposal) (order.Ref, bool) {
	if s.err != nil {
		return order.Ref{}, false
	}
	rc := s.recovery
	invariant.Assert(rc.stage >= Settling && rc.gaps == nil && rc.integrity != NotIntact, "a signer makes no block until it has made up for what it lost")
	heads := receipt.Heads{receipt.Outcomes: s.outcomes.Head(), receipt.Confirmations: p.Confirmed}
	b := s.order.Sign(now, heads.Append(nil), p.Payload, p.Content, p.Urgent)
	s.storeAccepted()
	s.storeBlock(b)
	// A block stands for its whole history being on this disk.
	s.made, s.unsent, s.sounds = b.Ref, hold(b, s.storage), p.Sounds
	s.nextAt = s.order.Next()
	return b.Ref, s.err == nil
}
