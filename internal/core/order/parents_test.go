package order

import (
	"fmt"
	"testing"
	"time"
)

// Each signer has a quorum nearby, and no two have the same one. The others' blocks come late, and soon fill
// their allowances. Nobody lies.
func TestLargeBlocksThatComeLateDoNotStopTheOrder(t *testing.T) {
	for _, g := range []struct{ size, quorum int }{{4, 3}, {7, 5}, {10, 7}} {
		t.Run(fmt.Sprintf("%d of %d", g.quorum, g.size), func(t *testing.T) {
			w := newWorld(g.size, g.quorum, 0, func(from, to int) time.Duration {
				if hops := (from - to + g.size) % g.size; 2*min(hops, g.size-hops) > g.quorum {
					return 40 * time.Millisecond
				}
				return 10 * time.Millisecond
			})
			for _, n := range w.nodes {
				n.decoded = MaxPayload
			}
			w.run(2 * time.Second)
			w.check(t, Everyone(g.size), 40) // as with small blocks
		})
	}
}
