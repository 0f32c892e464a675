package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/charter"
	"quorate/internal/request"
)

// Two liars keep their clocks back and one honest signer is slow, so the first epochs after an idle
// spell leave the treasury's time where it was. The volume paid before the spell must not count.
func TestVolumeIsJudgedAtThePresentTimeAfterAnIdleSpell(t *testing.T) {
	played := 0
	for seed := uint64(0); played < 8; seed++ {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), Result: Result{Reached: map[string]int{}}}
		if w.build(); w.size != 7 || w.net.hop > 10*time.Millisecond {
			continue
		}
		played++
		for _, n := range w.nodes[5:] {
			n.kill()
			n.skew = -time.Hour
			n.start()
		}
		w.ledger.deposit(w.mint(5, 1e7, 2e7))
		w.play(5 * time.Second)
		policy := w.group.Charter.Policy
		policy.VolumeLimit, policy.VolumeWindow = 500_000, time.Minute
		w.putToOperators(charter.Change{Action: charter.SetPolicy, Policy: &policy})
		w.play(5 * time.Second)
		for to := range maxNodes {
			w.net.links[4][to].extra = 25 * time.Millisecond // late, but within the least depth
		}
		for _, idle := range []time.Duration{0, 2 * time.Minute} {
			w.play(idle)
			v := w.newRequest()
			v.amount = 400_000
			w.submit([]*version{v}, slices.Values([]int{0}))
			w.play(2 * time.Second) // or the retry might go to a liar
			if w.payEverything(); w.Err != nil || v.status != request.Confirmed || w.rules().Version != 1 {
				t.Errorf("seed %d: after %v idle, the request is %v (error: %v)", seed, idle, v.status, w.Err)
			}
		}
	}
}
