package sim

import (
	"testing"
	"time"
)

// Each pledge reaches the far signer before the ledger's entry does. The liar repeats it as if it had just restarted.
func TestALiarsPledgesDoNotCutAFarSignerOffTheLedger(t *testing.T) {
	const far, liar = 0, 6
	c := newCalm(t, 1, 1000)
	c.nodes[far].feedLag = 80 * time.Millisecond
	c.nodes[liar].corrupt([]lie{falsePledges}, stonewall{})
	streams, signing := map[*stream]bool{}, 0
	const steps = 30
	for range steps {
		c.ledger.deposit(c.mint(300, 1000, 1e6))
		c.newRequest().amount = 50_000
		c.chase()
		c.play(40 * time.Millisecond)
		if streams[c.nodes[far].process.stream] = true; c.report(far).Signing {
			signing++
		}
	}
	if len(streams) > 1 || signing < steps || !c.payEverything() {
		t.Errorf("the far signer had %d streams, and could sign at %d of %d steps (%v):\n%s", len(streams), signing, steps, c.Err, c.describe())
	}
}
