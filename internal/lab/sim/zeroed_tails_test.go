package sim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/request"
)

// Five signers acknowledge a request, and lose power. At some of them all that they synced for it reads as zeros. Those
// come back with the two that never saw it, while the whole disks stay away.
func TestZeroedTailsAfterAPowerLossLoseNoRequest(t *testing.T) {
	t.Parallel()
	for _, struck := range []int{3, 4} {
		t.Run(fmt.Sprint(struck), func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 100)
			c.pay()
			c.play(time.Second)
			c.nodes[5].shutDown()
			c.nodes[6].shutDown()
			startLedger := c.stopLedger()
			var before []int
			for _, n := range c.nodes[:struck] {
				before = append(before, len(n.disk.BoundedBlocks()))
			}
			v := c.newRequest()
			v.amount = 50_000
			c.submit([]*version{v}, order.Set(0).With(0).All())
			if !c.playUntil(time.Second, func() bool { return v.status != request.Unknown }) {
				t.Fatalf("the request was not acknowledged (error: %v)", c.Err)
			}
			for _, n := range c.nodes {
				n.losePower()
			}
			for i, n := range c.nodes[:struck] {
				must(n.disk.LoseBlocks(before[i], len(n.disk.BoundedBlocks())))
				n.start()
			}
			startLedger()
			c.nodes[5].start()
			c.nodes[6].start()
			for range 10 {
				c.play(time.Second)
				c.read(c.nodes[5], v.withdrawal)
			}
			for _, n := range c.nodes {
				n.start()
			}
			if !c.payEverything() || !v.paid {
				t.Errorf("it is %v (error: %v)\n%s", v.status, c.Err, c.describe())
			}
		})
	}
}
