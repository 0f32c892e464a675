package replica

import (
	"slices"
	"testing"
	"time"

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
	play(recentRounds, 100)
	check("once the others have stopped", 1000)
}

func TestThroughputRisesQuicklyAndOutlastsAHiccup(t *testing.T) {
	var seen throughput
	now, total := start, uint64(1)
	play := func(d time.Duration, perSecond uint64) int {
		for range d / (10 * time.Millisecond) {
			now, total = now.Add(10*time.Millisecond), total+perSecond/100
			seen.note(now, time.Second, total)
		}
		return seen.inSpan()
	}
	risen, steady, stalled := play(300*time.Millisecond, 10_000), play(5*time.Second, 10_000), play(300*time.Millisecond, 0)
	if risen < 5000 || steady > 11_000 || stalled < 7000 {
		t.Errorf("10,000 a second count as %d after 0.3 s, %d later, and %d after a hiccup", risen, steady, stalled)
	}
}

func TestManySingleCallsHurryTheRoundsForAWhile(t *testing.T) {
	var seen traffic
	for _, batches := range []int{manyCallers - 1, manyCallers} {
		payload := &treasury.Payload{Batches: slices.Repeat([]*request.Batch{{}}, batches)}
		seen.note(&order.Block{Ref: order.Ref{Round: 1}, Content: &Content{Payload: payload}})
		if seen.hurried(2) != (batches == manyCallers) || seen.hurried(1+senderRounds) || seen.shared(2) {
			t.Errorf("after a block of %d batches: %+v", batches, seen)
		}
	}
}

func TestTheFirstLimitAllowsForDistance(t *testing.T) {
	for speed, want := range map[int][2]int{0: {2000, 6000}, 1000: {2000, 2000}, 10_000: {5000, 5000}, 50_000: {8000, 8000}} {
		if near, far := firstLimit(speed, 1, false), firstLimit(speed, 1, true); want != [2]int{near, far} {
			t.Errorf("at %d signatures a second it is %d, and %d across regions", speed, near, far)
		}
	}
}
