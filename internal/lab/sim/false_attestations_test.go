package sim

import (
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// In a group of 3-of-5, two liars and two honest signers are a quorum, but a certificate takes three.
// The liars vote truly and attest falsely, and the third honest signer is heard only when it is asked.
func TestAnAcknowledgementWaitsForItsProof(t *testing.T) {
	const unheard = 2
	w := newThreeOfFive()
	for _, n := range w.nodes[unheard+1:] {
		n.corrupt([]lie{falseAttestations}, stonewall{}).favoured = order.Everyone(w.size)
	}
	w.net.script = func(from *node, _ int, m replica.Message) replica.Message {
		if b, ok := m.(*order.Block); ok && b.Author == unheard {
			return nil
		}
		if s, ok := m.(group.PeerStatus); ok && s.Ask && from.member == unheard {
			return nil
		}
		return m
	}
	for range 60 {
		v, proved := w.newRequest(), false
		v.amount = 50_000
		w.nodes[0].call(func(p *process, now time.Time) {
			p.replica.Submit(now, w.signBatch(w.group.Requester, []*version{v}), func(answers []request.Answer, err error) {
				proved = err == nil && answers[0].Proof.Source != nil
			})
		})
		if !w.playUntil(time.Second, func() bool { return proved }) {
			t.Fatalf("%s has no answer with a proof (%v):\n%s", v.id, w.Err, w.describe())
		}
	}
}
