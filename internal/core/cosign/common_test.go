package cosign

import (
	"strconv"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
)

func TestAnEpochOfManyQuietOwnersIsOneJob(t *testing.T) {
	const owners = 2 * fewQueues
	g := newGroup(0)
	c := g.signers[0]
	c.Owner = func(template uint64) (string, int) { return strconv.FormatUint(template, 10), 1 }
	for first := uint64(0); first < 3*owners; first += owners {
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			for n := range uint64(owners) {
				yield(first+n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
			}
		})
		if out, _ := c.Advance(g.now, first+owners, time.Millisecond); first > 0 && len(out.Sign) != 1 {
			t.Errorf("the templates from %d are in %d jobs", first, len(out.Sign))
		}
		for n := range uint64(owners) {
			c.Seen(first + n)
		}
		c.Advance(g.now, first+owners, time.Millisecond)
	}
}
