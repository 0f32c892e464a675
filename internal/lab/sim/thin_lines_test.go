package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// Signer 0 takes 1,000 requests a second, and its blocks nearly fill its host's bandwidth. They are often late then. If its peers
// sent each other copies for that, they would fill their own, and the waits would grow for as long as the load lasts.
func TestDistantSignersKeepUpOnLittleBandwidth(t *testing.T) {
	const load, batch, every = 3 * time.Second, 20, 20 * time.Millisecond
	for name, cut := range map[string]bool{"sound links": false, "one link cut one way": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 4000)
			c.place("four-sites")
			c.longestWait(0, 100, every)
			c.net.bandwidth = 900_000
			c.cut(func(from, to int) bool { return cut && from == 6 && to == 4 })
			var own, copies int
			c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
				if b, ok := m.(*order.Block); ok && b.Author == from.member {
					own += len(b.Bytes)
				} else if ok {
					copies += len(b.Bytes)
				}
				return m
			})
			end := c.now + load
			waits := c.streamedWaits(0, load, func() {
				if c.now < end && c.now%every == 0 {
					c.submitSmall(0, batch)
				}
			})
			longest := waits[len(waits)-1]
			t.Logf("the longest wait is %v; blocks took %d bytes, and their copies %d", longest, own, copies)
			if longest > time.Second || copies > own/2 {
				t.Error("the wait should be under a second, and the copies should take under half as much as the blocks")
			}
		})
	}
}

// submitSmall sends a signer one batch of new requests.
func (c *calm) submitSmall(signer, requests int) {
	batch := make([]*version, requests)
	for i := range batch {
		batch[i] = c.newRequest()
		batch[i].amount = 50_000
	}
	c.submit(batch, slices.Values([]int{signer}))
}
