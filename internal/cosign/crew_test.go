package cosign

import (
	"testing"
	"time"

	"quorate/internal/order"
)

func TestCollectorsThatAreCutOffCostNoTimeout(t *testing.T) {
	g := newGroup(sliceSize)
	deaf := NewRoster(7).pick(0, 5).first(3)
	for self, c := range g.signers {
		if c.SetCutOff(deaf); deaf.Has(self) {
			for peer := range order.Everyone(7).All() {
				c.shunned[peer] = g.now.Add(time.Hour) // no share gets through
			}
		}
	}
	g.run(t, 5*time.Millisecond)
	if len(g.accepted) != sliceSize || g.signers[0].Widened != 0 {
		t.Errorf("%d accepted, after %d timeouts", len(g.accepted), g.signers[0].Widened)
	}
}
