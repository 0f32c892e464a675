package group

import (
	"testing"

	"quorate/internal/core/order"
)

// Signers 1 and 2 only lag. Signers 3 and 4 answer from old disks, but never have one at the same time.
func TestAnswersFromDisksThatWereOldInTurnDoNotAddUp(t *testing.T) {
	m := founded(t)
	answer := func(peer int, incarnation uint64, frontier order.Frontier) {
		m.Receive(start, peer, PeerStatus{Question: m.recovery.questions.latest(), Incarnation: incarnation, Integrity: Intact, Frontier: frontier})
		m.state.Recover(start)
	}
	ask := func() { m.recovery.questions.renew(m.recovery.peerStatuses) }
	behind, ahead := m.state.order.Frontier(), order.Frontier{Next: 4, Top: 5}
	for peer := 1; peer <= 3; peer++ {
		answer(peer, 1, behind)
	}
	answer(4, 1, ahead)
	ask()
	for peer := 1; peer <= 3; peer++ {
		answer(peer, 1, behind)
	}
	answer(4, 2, behind) // 3 is sound by now
	ask()
	answer(1, 1, behind)
	answer(2, 1, behind)
	answer(3, 1, ahead)
	answer(4, 2, behind)
	if m.recovery.stage != Levelling {
		t.Fatal("the signer counts as level")
	}
	answer(5, 1, behind)
	ask()
	for peer, incarnation := range map[int]uint64{1: 1, 2: 1, 4: 2, 5: 1} {
		answer(peer, incarnation, behind)
	}
	if m.recovery.stage != Settling {
		t.Fatal("four intact peers at one moment are not enough")
	}
}

// A small group needs every member, so one false answer must not outlast the lying.
func TestALaterAnswerCountsIfTheFirstCannotBeMatched(t *testing.T) {
	m := founded(t)
	m.recovery.questions.renew(m.recovery.peerStatuses)
	for _, frontier := range []order.Frontier{{Next: 50, Top: 52}, m.state.order.Frontier()} {
		for peer := 1; peer <= 4; peer++ {
			m.Receive(start, peer, PeerStatus{Question: m.recovery.questions.latest(), Integrity: Intact, Frontier: frontier})
		}
		m.state.Recover(start)
	}
	if m.recovery.stage != Settling {
		t.Error("the signer is not level")
	}
}
