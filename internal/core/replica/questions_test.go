package replica

import (
	"testing"

	"quorate/internal/core/order"
)

// Signers 1 and 2 only lag. Signers 3 and 4 answer from old disks, but never have one at the same time.
func TestAnswersFromDisksThatWereOldInTurnDoNotAddUp(t *testing.T) {
	r := founded(t, group)
	answer := func(peer int, incarnation uint64, frontier order.Frontier) {
		r.Receive(start, peer, PeerStatus{Question: r.recovery.questions.latest(), Incarnation: incarnation, Integrity: Intact, Frontier: frontier})
		r.running.recover(start)
	}
	ask := func() { r.recovery.questions.renew(r.recovery.peerStatuses) }
	behind, ahead := r.running.order.Frontier(), order.Frontier{Next: 4, Top: 5}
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
	if r.recovery.stage != levelling {
		t.Fatal("the signer counts as level")
	}
	answer(5, 1, behind)
	ask()
	for peer, incarnation := range map[int]uint64{1: 1, 2: 1, 4: 2, 5: 1} {
		answer(peer, incarnation, behind)
	}
	if r.recovery.stage != settling {
		t.Fatal("four intact peers at one moment are not enough")
	}
}

// A small group needs every member, so one false answer must not outlast the lying.
func TestALaterAnswerCountsIfTheFirstCannotBeMatched(t *testing.T) {
	r := founded(t, group)
	r.recovery.questions.renew(r.recovery.peerStatuses)
	for _, frontier := range []order.Frontier{{Next: 50, Top: 52}, r.running.order.Frontier()} {
		for peer := 1; peer <= 4; peer++ {
			r.Receive(start, peer, PeerStatus{Question: r.recovery.questions.latest(), Integrity: Intact, Frontier: frontier})
		}
		r.running.recover(start)
	}
	if r.recovery.stage != settling {
		t.Error("the signer is not level")
	}
}
