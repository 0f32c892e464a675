package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/lab/knownbug"
)

var (
	stallSeconds = flag.Int("stall-seconds", 10, "play stalled links for this many simulated seconds")
	stallRate    = flag.Int("stall-rate", 8, "stall this many links a second")
)

// stallLink holds what is sent on a link for a while, as TCP does after a lost packet.
func (c *calm) stallLink(from, to int, d time.Duration) {
	l := &c.net.links[from][to]
	for lane, until := range l.busyUntil {
		l.busyUntil[lane] = max(until, c.now+d+l.delay)
	}
}

// streamedWaits sends a signer a request every 13 ms, and calls each every millisecond. It returns how long the requests took
// to appear in that signer's stream of confirmations, in ascending order.
func (c *calm) streamedWaits(signer int, d time.Duration, each func()) (waits []time.Duration) {
	r := c.nodes[signer].process.replica
	sent, position := map[string]time.Duration{}, r.Treasury().Position()
	for began := c.now; c.now < began+d || len(sent) > 0; c.play(time.Millisecond) {
		if c.Err != nil || c.now > began+d+settleLimit {
			c.t.Fatalf("%d requests are open (%v):\n%s", len(sent), c.Err, c.describe())
		}
		each()
		if c.now < began+d && (c.now-began)%(13*time.Millisecond) == 0 {
			v := c.newRequest()
			v.amount, sent[v.id] = 50_000, c.now
			c.submit([]*version{v}, slices.Values([]int{signer}))
		}
		for more := true; more; {
			records, next, _, err := r.Confirmations(position, access.Everything)
			must(err)
			for _, record := range records {
				if at, ok := sent[record.ID]; ok {
					waits = append(waits, c.now-at)
					delete(sent, record.ID)
				}
			}
			position, more = next, len(records) > 0
		}
	}
	slices.Sort(waits)
	return waits
}

// With only five signers, a forecast or a notice that is held up costs a round, since the next block must stand in for it.
func TestPaymentsGoAroundStalledLinks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the p99 is over")
	for _, s := range []struct {
		layout string
		dead   []int
		mostMs int64
	}{
		{"four-sites", nil, 520},
		{"four-sites", []int{5}, 650},
		{"four-sites", []int{5, 6}, 650},
		{"uniform", nil, 550},
	} {
		t.Run(fmt.Sprint(s.layout, s.dead), func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 4000)
			c.place(s.layout)
			c.net.jitter = 3
			c.keepDown(s.dead...)
			c.longestWait(0, 100, 20*time.Millisecond)
			rng := rand.New(rand.NewPCG(1, 2))
			waits := c.streamedWaits(0, time.Duration(*stallSeconds)*time.Second, func() {
				if rng.IntN(1000) < *stallRate {
					ends := rng.Perm(7)
					c.stallLink(ends[0], ends[1], time.Duration(200+rng.IntN(400))*time.Millisecond)
				}
			})
			p99 := waits[len(waits)*99/100]
			t.Logf("p50 %v, p90 %v, p99 %v", waits[len(waits)/2], waits[len(waits)*9/10], p99)
			if p99.Milliseconds() > s.mostMs {
				t.Errorf("the p99 is over %d ms", s.mostMs)
			}
		})
	}
}
