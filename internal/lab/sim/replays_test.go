package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// The old batch counts as in transit, and so takes all of its requester's room.
func TestALiarThatRepeatsAnOldBatchKeepsNoFullBatchOut(t *testing.T) {
	for _, hop := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(hop), func(t *testing.T) {
			t.Parallel()
			const liar = 6
			honest := []int{0, 1, 2, 3, 4, 5}
			c := newCalm(t, 1, 3000)
			c.keepDown(liar)
			c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
			for _, from := range honest {
				for _, to := range honest {
					c.net.links[from][to].delay = hop
				}
			}
			fullBatch := func() (items []*version) {
				for range request.MaxBatch {
					items = append(items, c.newRequest())
					items[len(items)-1].amount = 50_000
				}
				return items
			}
			c.submit(fullBatch(), slices.Values([]int{0}))
			c.play(5 * time.Second)
			old, next := c.clients.batches[:1], c.report(0).Round
			lie := func(d time.Duration) {
				for end := c.now + d; c.now < end && c.Err == nil; c.play(time.Millisecond) {
					if len(c.refs(next, honest...)) > 0 {
						c.show(c.seal(liar, next, 1, c.refs(next-1, honest...), &treasury.Payload{Batches: old}), honest...)
						next++
					}
				}
			}
			for range 10 {
				c.readBalance(c.nodes[1])
				lie(100 * time.Millisecond)
			}
			items, began := fullBatch(), c.now
			for try := 0; try < 4 && items[0].status == request.Unknown; try++ {
				c.submit(items, slices.Values([]int{try}))
				for end := c.now + 5500*time.Millisecond; c.now < end && c.Err == nil && items[0].status == request.Unknown; {
					lie(100 * time.Millisecond)
				}
			}
			if took := c.now - began; took > 3*time.Second || c.Err != nil {
				t.Errorf("after %v the batch is %v (%v)", took, items[0].status, c.Err)
			}
		})
	}
}
