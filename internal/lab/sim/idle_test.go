package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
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

// Peers get a twin of each of one signer's blocks, so it finds all its own lost. It must stop proposing
// an approval once the call has timed out: each such block makes the whole group run further rounds.
func TestAnExpiredApprovalKeepsNoRoundsGoing(t *testing.T) {
	c := newCalm(t, 1, 100)
	n := c.nodes[6]
	n.corrupt([]lie{falseAttestations}, stonewall{})
	approval := c.approve(0, charter.Change{Action: charter.Pause})
	var told error
	n.call(func(p *process, now time.Time) { p.replica.Approve(now, approval, func(err error) { told = err }) })
	c.play(6 * time.Second)
	before := c.report(0).Round
	c.play(2 * time.Second)
	if rounds := c.report(0).Round - before; told == nil || rounds > 0 || c.Err != nil {
		t.Errorf("%d more rounds after the call ended with %v (error: %v)", rounds, told, c.Err)
	}
}

// Nor may such a signer go on repeating its view of the ledger, once the refusal that needed it is made.
func TestAViewThatNothingAwaitsKeepsNoRoundsGoing(t *testing.T) {
	c := newCalm(t, 1, 1)
	c.nodes[6].corrupt([]lie{falseAttestations}, stonewall{})
	v := c.newRequest()
	v.amount = 2e8
	c.submit([]*version{v}, slices.Values([]int{0}))
	c.play(2 * time.Second)
	before := c.report(0).Round
	c.play(2 * time.Second)
	asked := c.nodes[6].process.replica.Treasury().WantsView() > 0
	if rounds := c.report(0).Round - before; !asked || !v.status.Final() || rounds > 0 || c.Err != nil {
		t.Errorf("%d more rounds after the request was %v; views asked for: %v (error: %v)", rounds, v.status, asked, c.Err)
	}
}
