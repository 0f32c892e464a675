package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

var cutPatterns = flag.Int("cuts", 8, "try this many random patterns of cut links")

// farApart is a calm group with 40 ms on every link, and a ledger that confirms at once.
type farApart struct {
	*calm
	fetches, relayed int // messages: fetches, and blocks sent by others than their authors
}

func newFarApart(t *testing.T, seed uint64) *farApart {
	g := &farApart{calm: newCalm(t, seed, 2000)}
	g.ledger.interval, g.net.jitter = time.Millisecond, 2
	for from := range g.size {
		for to := range g.size {
			g.net.links[from][to].delay = 40 * time.Millisecond
		}
	}
	g.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		switch m.(type) {
		case group.Fetch, group.Lease:
			g.fetches++
		}
		if b, ok := m.(*order.Block); ok && b.Author != from.member {
			g.relayed++
		}
		return m
	})
	g.load(2 * time.Second)
	return g
}

// sever cuts links that are written as "0>1" for one way, or "0-1" for both.
func (c *calm) sever(pattern string) (repair func()) {
	cuts := strings.Fields(pattern)
	return c.cut(func(from, to int) bool {
		return slices.ContainsFunc([]string{"%d>%d", "%d-%d", "%[2]d-%[1]d"}, func(form string) bool {
			return slices.Contains(cuts, fmt.Sprintf(form, from, to))
		})
	})
}

// load sends 25 requests a second for d, through each signer in turn. It returns the median and the
// 99th percentile of the simulated wait for their confirmations.
func (g *farApart) load(d time.Duration) (p50, p99 time.Duration) {
	const tick, gap = 5 * time.Millisecond, 40 * time.Millisecond
	var open []*version
	var waits []time.Duration
	for began := g.now; g.now < began+d || len(open) > 0; g.play(tick) {
		if g.Err != nil || g.now > began+d+settleLimit {
			g.t.Fatalf("%d requests are open (%v):\n%s", len(open), g.Err, g.describe())
		}
		if since := g.now - began; since < d && since%gap == 0 {
			v := g.newRequest()
			v.amount, open = 50_000, append(open, v)
			g.submit([]*version{v}, slices.Values([]int{int(since/gap) % g.size}))
		}
		if (g.now-began)%(5*time.Second) == 0 && g.now > began {
			g.chase() // for calls that have timed out
		}
		open = slices.DeleteFunc(open, func(v *version) bool {
			if v.status == request.Confirmed {
				waits = append(waits, g.now-v.madeAt)
			}
			return v.status == request.Confirmed
		})
	}
	slices.Sort(waits)
	return waits[len(waits)/2], waits[len(waits)*99/100]
}

// payAround cuts links under load, and fails if the p99 of the wait reaches a second.
func (g *farApart) payAround(pattern string) (p99 time.Duration) {
	g.sever(pattern)
	p50, p99 := g.load(10 * time.Second)
	widened := uint64(0)
	for i := range g.size {
		widened += g.report(i).Widened
	}
	g.t.Logf("%-36q p50 %v, p99 %v; %d rounds, %d fetches, %d blocks relayed, %d signing timeouts",
		pattern, p50, p99, g.report(0).Round, g.fetches, g.relayed, widened)
	if p99 >= time.Second {
		g.t.Errorf("with the cuts %q, the p99 is %v of simulated time", pattern, p99)
	}
	return p99
}

const (
	oneWayCuts = "0>1 0>2 0>4 1>3 2>3 5>3"
	twoWayCuts = "0-1 0-2 0-4 1-3 2-3 5-3" // what those become once their connections time out
)

func TestPaymentsGoAroundCutLinksWithinASecond(t *testing.T) {
	for _, pattern := range []string{oneWayCuts, twoWayCuts, "1>6 1>3 1>0 2>1 2>6 4>3", "6-1 3-4 5-4 5-1 6-5 4-1"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			newFarApart(t, 1).payAround(pattern)
		})
	}
}

func TestSoundLinksCarryNoFetchesOrRelays(t *testing.T) {
	g := newFarApart(t, 1)
	if g.fetches+g.relayed != 0 {
		t.Errorf("before any cut: %d fetches, %d blocks relayed", g.fetches, g.relayed)
	}
	repair := g.sever(oneWayCuts)
	g.load(2 * time.Second)
	repair()
	g.load(3 * time.Second)
	during := g.fetches + g.relayed
	g.load(2 * time.Second)
	if after := g.fetches + g.relayed - during; during == 0 || after != 0 {
		t.Errorf("%d such messages for the cuts, and %d well after their repair", during, after)
	}
}

func TestPaymentsGoAroundRandomCutsWithinASecond(t *testing.T) {
	t.Parallel()
	var p99s []time.Duration
	for seed := range uint64(*cutPatterns) {
		rng := rand.New(rand.NewPCG(seed, 1))
		var cuts []string
		for range 2 + rng.IntN(7) {
			ends := rng.Perm(7)
			cuts = append(cuts, fmt.Sprintf("%d%c%d", ends[0], ">-"[seed%2], ends[1]))
		}
		p99s = append(p99s, newFarApart(t, seed).payAround(strings.Join(cuts, " ")))
	}
	slices.Sort(p99s)
	t.Logf("p99: median %v, nine in ten within %v, worst %v", p99s[len(p99s)/2], p99s[len(p99s)*9/10], p99s[len(p99s)-1])
}
