package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/lab/knownbug"
)

var slowWorlds = flag.Uint64("slow", 0, "how many more slow and uneven networks to draw for twins")

// slowTwins has liars sign twins in every round, on uneven links of up to 100 ms that never fail. It returns the
// longest that an honest signer waited for an epoch, and how many there were in 30 s.
func slowTwins(t *testing.T, seed uint64) (longest time.Duration, epochs uint64) {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), Result: Result{Seed: seed, Reached: map[string]int{}}}
	if *trace {
		w.trace = os.Stdout
	}
	if w.build(); w.size-w.liars < w.quorum || w.size > 7 {
		return 0, 0
	}
	w.net.hop, w.net.jitter = 33*time.Millisecond, 0
	quick := w.oneIn(2) // the liars are near everybody
	for from := range maxNodes {
		for to := range maxNodes {
			w.net.links[from][to].delay = pick(w, 100*time.Millisecond, w.between(4*time.Millisecond, 100*time.Millisecond))
			if quick && (min(from, to) < w.liars || max(from, to) >= w.size) {
				w.net.links[from][to].delay /= 10
			}
		}
	}
	honest, copies := w.nodes[w.liars:], w.oneIn(2)
	repertoire := slices.DeleteFunc([]lie{twinBlocks, oddParents, selective}, func(l lie) bool { return l != twinBlocks && !w.oneIn(3) })
	for member := range w.liars {
		faces := []*node{w.nodes[member]}
		if copies {
			faces = append(faces, w.addNode(member, faces[0].disk.Clone()))
		}
		for _, n := range faces {
			n.corrupt(repertoire, stonewall{}).favoured = w.someNodes(1 + w.rng.IntN(w.size))
		}
	}
	w.logf("%d-of-%d, copies %v, %q", w.threshold, w.size, copies, repertoire)
	w.play(3 * time.Second)
	movedAt := w.now
	for end := w.now + 30*time.Second; w.now < end && w.Err == nil; w.play(50 * time.Millisecond) {
		slowest := honest[0].epoch()
		for _, n := range honest {
			slowest = min(slowest, n.epoch())
		}
		w.readBalance(pick(w, honest...))
		if slowest > epochs {
			epochs, movedAt = slowest, w.now
		}
		longest = max(longest, w.now-movedAt)
	}
	if w.Err != nil {
		t.Fatalf("world %d: %v", seed, w.Err)
	}
	return longest, epochs
}

// These worlds have long gaps if each twin takes a fetch. Look for others with -slow.
func TestTwinsOnSlowAndUnevenLinksStopTheEpochsOnlyBriefly(t *testing.T) {
	t.Parallel()
	seeds := []uint64{45, 108, 135, 165, 171, 324}
	for seed := range *slowWorlds {
		seeds = append(seeds, seed)
	}
	wantBriefGaps(t, seeds...)
}

// These worlds have had such a gap, and must not get it back.
func TestTwinsOnSomeSlowAndUnevenLinksStopTheEpochsOnlyBriefly(t *testing.T) {
	t.Parallel()
	wantBriefGaps(t, 296, 297, 428, 431)
}

func wantBriefGaps(t *testing.T, seeds ...uint64) {
	var sum time.Duration
	var gaps error
	worlds, all := 0, uint64(0)
	for _, seed := range seeds {
		gap, epochs := slowTwins(t, seed)
		if epochs > 0 {
			sum, worlds, all = sum+gap, worlds+1, all+epochs
		}
		if gap > resumeLimit/2 { // a payment waits for two epochs
			gaps = errors.Join(gaps, fmt.Errorf("world %d: no epoch for %v, and %d in all", seed, gap, epochs))
		}
	}
	if gaps != nil { // only now, so that a broken promise can't pass for the expected failure
		t.Error(gaps)
	}
	t.Logf("%d worlds: %d epochs and a longest gap of %v on average", worlds, int(all)/worlds, sum/time.Duration(worlds))
}

// A refusal takes two looks within one call, and the next call begins afresh. Twins must not make rounds too long for that.
func TestTwinsOnSlowLinksLeaveNoRequestUndecided(t *testing.T) {
	t.Parallel()
	if took := slowRefusal(t, 1, false); took > 2*resumeLimit {
		t.Fatalf("with no liar, the refusal took %v", took)
	}
	wantPromptRefusals(t, false)
}

// Large ones are not passed on, so each still costs a fetch.
func TestLargeTwinsOnSlowLinksLeaveNoRequestUndecided(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "beside twins, the refusals took")
	wantPromptRefusals(t, true)
}

func wantPromptRefusals(t *testing.T, large bool) {
	var took []time.Duration
	for seed := range uint64(8) {
		took = append(took, slowRefusal(t, seed, large, 5, 6))
	}
	if slices.Max(took) > 2*resumeLimit {
		t.Errorf("beside twins, the refusals took %v", took)
	}
}

// slowRefusal times a request that lacks funds, on links of 500 ms. The liars run twice, and are near everybody.
func slowRefusal(t *testing.T, seed uint64, large bool, liars ...int) time.Duration {
	const hop = 500 * time.Millisecond
	c := newCalm(t, seed, 100)
	c.pay()
	if c.setDelay(hop); large {
		c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
			if b, ok := m.(*order.Block); ok && slices.Contains(liars, b.Author) {
				b.Decoded = max(b.Decoded, 16<<10) // it only counts as large
			}
			return m
		})
	}
	camps := []order.Set{0b00011, 0b01110, 0b10101, 0b11000}
	for _, member := range liars {
		for _, n := range []*node{c.nodes[member], c.addNode(member, c.nodes[member].disk.Clone())} {
			n.corrupt([]lie{twinBlocks, falseViews}, stonewall{}).favoured, camps = camps[0], camps[1:]
			for peer := range maxNodes {
				c.net.links[n.index][peer].delay, c.net.links[peer][n.index].delay = hop/10, hop/10
			}
		}
	}
	c.pay()
	began := c.now
	c.newRequest().amount = 1e13
	if c.payEverything(); c.Err != nil {
		t.Fatal(c.Err)
	}
	return c.now - began
}
