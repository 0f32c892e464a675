package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/identity/charter"
)

// startTwice runs a second copy of a signer, with the real program. If they are split, each peer sends to only one of them.
func (c *calm) startTwice(first *node, disk *memstore.Disk, split bool) {
	second := c.addNode(first.member, disk)
	first.liar, second.liar = newQuietLiar(first), newQuietLiar(second) // they tell no lie, but the checks then allow their twins
	if !split {
		return
	}
	toFirst := c.someNodes(1 + c.rng.IntN(6))
	c.cut(func(from, to int) bool {
		return to == first.index && !toFirst.Has(from) || to == second.index && toFirst.Has(from)
	})
}

func TestASignerThatIsStartedTwiceLeavesAnIdleGroupIdle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, seed, 100, func(c *charter.Charter) { c.Depth = 16 }) // so that a copy whose blocks lose soon trails
			for from := range maxNodes {
				for to := range maxNodes {
					c.net.links[from][to].delay = time.Duration(1+c.rng.IntN(1+int(seed/6%4)*15)) * time.Millisecond
				}
			}
			first := c.nodes[c.rng.IntN(7)]
			older, other, split := first.disk.Clone(), (first.member+1)%7, seed%2 == 1
			c.pay()
			c.startTwice(first, []*memstore.Disk{first.disk.Clone(), older, memstore.New()}[seed%3], split)
			if seed >= 24 {
				n := c.nodes[(first.member+3)%7]
				c.startTwice(n, n.disk.Clone(), split)
			}
			for range 10 {
				_, paid := c.pay()
				require.True(t, paid, c.Err)
				c.play(time.Duration(c.rng.IntN(300)) * time.Millisecond)
			}
			require.True(t, split || c.report(other).Twins.Has(first.member), "the copies signed no twins")
			c.play(10 * time.Second)
			before := c.report(other).Round
			c.play(30 * time.Second)
			require.NoError(t, c.Err)
			require.Equal(t, before, c.report(other).Round)
		})
	}
}
