package order

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A rule that decides an epoch sooner must change [Orderer.Decidable] too, or reads would be stale.
func TestAQuorumOwnsUpToEveryEpochThatAnybodyHasDecided(t *testing.T) {
	for _, shape := range [][2]int{{7, 5}, {5, 4}, {4, 3}} {
		size, quorum := shape[0], shape[1]
		for _, spread := range []int{1, 4, 20} {
			rng := rand.New(rand.NewPCG(uint64(size), uint64(spread)))
			w := newWorld(size, quorum, 0, func(from, to int) time.Duration {
				if to == 0 { // so that it decides before the others do
					return 0
				}
				return time.Duration(2+rng.IntN(spread)) * time.Millisecond
			})
			for range 400 {
				w.run(time.Millisecond)
				for _, decider := range w.nodes {
					owning := 0
					for _, n := range w.nodes {
						if n.Decidable() >= decider.Next()-1 {
							owning++
						}
					}
					if owning < quorum {
						t.Fatalf("%d of %d own up to epoch %d", owning, size, decider.Next()-1)
					}
				}
			}
			w.check(t, Everyone(size), 5)
		}
	}
}
