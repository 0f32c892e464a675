package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// Two of five have diverged, so the order goes on with too few sound signers for a certificate. The
// laggard can get no history, and until it attests, nothing tells the two that they are wrong.
func TestALaggardFetchesALongGapThatHasNoCertificate(t *testing.T) {
	fetchUncertifiedGap(t, func(*group.PeerStatus) {})
}

func TestAFalseOfferOfHistoryKeepsNoLaggardFromFetchingBlocks(t *testing.T) {
	fetchUncertifiedGap(t, func(s *group.PeerStatus) { s.Offers = 1 << 30 })
}

// fetchUncertifiedGap edits the standings of one of the two.
func fetchUncertifiedGap(t *testing.T, edit func(*group.PeerStatus)) {
	w := newThreeOfFive()
	laggard := w.nodes[0]
	laggard.keptDown = true
	laggard.kill()
	w.nodes[1].misreads, w.nodes[2].misreads = true, true
	for w.nodes[3].epoch() < 400 && w.now < time.Minute {
		v := w.newRequest()
		v.amount = 50_000
		w.submit([]*version{v}, slices.Values([]int{3}))
		w.play(200 * time.Millisecond)
	}
	laggard.keptDown = false
	laggard.start()
	learnt := w.now + time.Second
	w.net.script = func(from *node, to int, m replica.Message) replica.Message {
		if s, ok := m.(group.PeerStatus); ok && from.member == 1 && from.diverged {
			edit(&s)
			return s
		}
		if _, block := m.(*order.Block); block && to == laggard.member && w.now <= learnt {
			return nil // until it knows how far behind it is
		}
		return m
	}
	w.play(time.Second)
	if !w.payEverything() || w.Reached["vote: diverged signer rebuilt"] != 2 {
		t.Errorf("%d signers were rebuilt (%v):\n%s", w.Reached["vote: diverged signer rebuilt"], w.Err, w.describe())
	}
}

// newThreeOfFive returns a funded group with a quick network and no faults. Its quorum is four, and a
// certificate takes three.
func newThreeOfFive() (w *world) {
	for seed := uint64(0); w == nil || w.size != 5 || w.net.hop > 10*time.Millisecond; seed++ {
		w = &world{rng: rand.New(rand.NewPCG(seed, 0)), Result: Result{Reached: map[string]int{}}}
		w.build()
	}
	w.ledger.deposit(w.mint(50, 1e7, 2e7))
	w.play(5 * time.Second)
	return w
}
