package cosign

import (
	"testing"
	"time"

	"quorate/internal/core/order"
)

// A signer that doubts the collector collects too, but its peers can't know that.
func TestOnlyTheCollectorThatAllKnowCountsMisses(t *testing.T) {
	g := newGroup(1)
	set := g.signers[0].entries.get(0).batch.set
	collector, doubter, silent := g.signers[set[0]], g.signers[set[1]], set[6]
	doubter.doubts[set[0]].until = g.now.Add(doubtFor)
	g.dead = order.Set(0).With(silent)
	g.run(t, 10*time.Millisecond)
	for peer := range 7 {
		if missed := collector.Misses(peer) > 0; doubter.Misses(peer) > 0 || missed && peer != silent && peer != set[5] || !missed && peer == silent {
			t.Errorf("signer %d: the collector counts %d, and the doubter %d", peer, collector.Misses(peer), doubter.Misses(peer))
		}
	}
}
