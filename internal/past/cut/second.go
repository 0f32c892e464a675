package cut

import (
	"fmt"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// Release 0.1.0 signed nothing about its state, and kept no proof of its order. So a signer that is far behind can only
// believe the holders of a later state, and fewer than a weak quorum may all be liars. Whether they are is for the
// operators to say. Once a quorum of those has, each signer that is behind seconds the state that its own operator
// named, and that completes the holders' certificate. A word lasts for one run.

// believes is what the statuses of a signer with such a word say.
const believes group.Trouble = 3

func stateName(h receipt.Head) string { return fmt.Sprintf("state-%d-%x", h.Height, h.Hash[:16]) }

// named returns the state that the operator has named, if this signer or a peer has it.
func (s *Signer) named() (head receipt.Head, ok bool) {
	if s.word == "" {
		return head, false
	}
	if state := s.State(); state != nil && stateName(state.Outcomes().Head()) == s.word {
		return state.Outcomes().Head(), true
	}
	for peer := range s.app.charter.Size() {
		if said := s.PeerStatus(peer).Statement; said != nil && stateName(said.Heads[receipt.Outcomes]) == s.word {
			return said.Heads[receipt.Outcomes], true
		}
	}
	return head, false
}

func (s *Signer) believers() (members order.Set) {
	_, own := s.named()
	for member := range s.app.charter.Size() {
		if member == s.app.self && own || s.PeerStatus(member).Trouble == believes {
			members = members.With(member)
		}
	}
	return members
}

func (s *Signer) second(state *group.State) {
	if head, ok := s.named(); ok && s.app.machine.Unchained() && s.believers().Len() >= s.app.charter.Quorum() {
		state.Second(head)
	}
}

// tooFewHolders returns what to add to a report if no peer can copy the signer's state.
func (s *Signer) tooFewHolders() string {
	if !s.app.machine.Unchained() || s.level().Len() >= s.app.charter.WeakQuorum() {
		return ""
	}
	return fmt.Sprintf("; too few hold %s to prove it, and %d of %d operators have vouched for it",
		stateName(s.State().Outcomes().Head()), s.believers().Len(), s.app.charter.Quorum())
}
