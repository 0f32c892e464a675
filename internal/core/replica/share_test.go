package replica

import (
	"testing"

	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

func TestASendersPortionFollowsWhatItCarries(t *testing.T) {
	var seen traffic
	round := uint64(0)
	play := func(rounds int, requests ...int) {
		for range rounds {
			round++
			for author, n := range requests {
				batch := &request.Batch{Items: make([]request.Withdrawal, n)}
				seen.note(&order.Block{Ref: order.Ref{Round: round, Author: author}, Content: &Content{Payload: &treasury.Payload{Batches: []*request.Batch{batch}}}})
			}
		}
	}
	check := func(what string, want ...int) {
		t.Helper()
		for signer, portion := range want {
			if got := seen.portion(1000, signer, round); got < portion*9/10 || got > portion*11/10 {
				t.Errorf("%s: signer %d gets %d, not about %d", what, signer, got, portion)
			}
		}
	}
	play(20, 100, 100, 100, 100)
	check("with even loads", 250, 250, 250, 250)
	play(30, 100, 1, 1, 1)
	check("with only hedges at the others", 950, 250, 250, 250)
	play(30, 100, 500, 500, 500)
	check("with floods at the others", 250, 312, 312, 312)
	play(senderRounds, 100)
	check("once the others have stopped", 1000)
}
