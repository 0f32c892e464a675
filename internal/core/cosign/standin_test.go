package cosign

import (
	"testing"
	"time"

	"quorate/internal/core/order"
)

func TestAnyTwoSilentSignersCostNoTimeoutAndNoSpareSignature(t *testing.T) {
	const templates = 8 * batchSize
	for a := range 7 {
		for b := range a {
			g := newGroup(templates)
			g.dead = 1<<a | 1<<b
			g.run(t, 3*time.Millisecond) // the batches are open before anyone notices
			for _, c := range g.signers {
				c.SetSilent(g.dead)
			}
			g.run(t, minPatience-4*time.Millisecond)
			if len(g.accepted) != templates || g.signatures() != 5*templates {
				t.Errorf("without %07b: %d accepted, with %d signatures", g.dead, len(g.accepted), g.signatures())
			}
		}
	}
}

func TestASignerThatIsBehindStandsInForNobody(t *testing.T) {
	g := newGroup(8 * batchSize)
	c := g.signers[0]
	c.inputTime = maxInputTime
	c.Advance(g.now, g.committed, time.Millisecond)
	c.SetSilent(order.Set(0).With(1).With(2))
	c.Advance(g.now, g.committed, time.Millisecond)
	for _, s := range c.open {
		if s.signers.Len() != 5 || s.collectors.Len() != 1 {
			t.Fatalf("a batch has the signers %07b and the collectors %07b", s.signers, s.collectors)
		}
	}
}
