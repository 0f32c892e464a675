package cosign

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
)

func TestAQuietOwnerPassesAFloodThatFillsTheWindow(t *testing.T) {
	const flood = 2 * window
	g := newGroup(flood)
	g.owners = map[uint64]string{flood: "quiet"}
	for self, c := range g.signers {
		out, _ := c.Advance(g.now, flood, time.Millisecond)
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			yield(flood, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
		})
		jobs := out.Sign
		for signed := 0; jobs[0].Items[0].Number != flood; signed += len(jobs[0].Items) {
			if signed > leastStock+3*leastJob {
				t.Fatalf("signer %d signs over %d others first", self, signed)
			}
			c.Signed(jobs[0], slices.Repeat([]Signatures{{{1}}}, len(jobs[0].Items)))
			out, _ = c.Advance(g.now, flood+1, time.Millisecond)
			jobs = append(jobs[1:], out.Sign...)
		}
		// Nor may a dead collector cost it the flood's long timeout.
		if patience := c.entries.get(flood).batch.deadline.Sub(g.now); patience > 150*time.Millisecond {
			t.Errorf("signer %d gives the collector %v", self, patience)
		}
	}
}
