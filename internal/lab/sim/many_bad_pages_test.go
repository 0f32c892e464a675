package sim

import (
	"testing"
	"time"

	"quorate/internal/core/checkpoint"
)

// restartRotten has signer 0 start with every page bad, as after the loss of a volume, while no peer can reach it.
func restartRotten(t *testing.T) (c *calm, segments int, heal func()) {
	c = newCheckpointing(t)
	for range 300 {
		c.newRequest().amount = 50_000
	}
	c.payEverything()
	c.payUntil(checkpointEvery + 5)
	n, ids := c.nodes[0], map[string]bool{}
	n.shutDown()
	for _, key := range n.pages() {
		id, _ := checkpoint.SegmentID(key)
		ids[id] = true
	}
	n.rotAll()
	heal = c.cut(func(from, to int) bool { return from == 0 || to == 0 })
	n.start()
	c.play(time.Second)
	return c, len(ids), heal
}

func TestASuspendedSignerFindsAllItsDamageAtOnce(t *testing.T) {
	t.Parallel()
	c, segments, heal := restartRotten(t)
	if found := c.nodes[0].process.replica.Upkeep().Damaged; found != segments {
		t.Errorf("it knows of %d of its %d damaged segments", found, segments)
	}
	heal()
	c.play(2 * time.Second)
	if r := c.report(0); !r.Ready || c.nodes[0].damaged() || c.Err != nil {
		t.Errorf("it is %s (%s) (error: %v)", r.Phase, r.Detail, c.Err)
	}
}

// Reading a bad page lists it, so each look at a segment could call for the next.
func TestDamageThatIsKnownIsNotReadAgainInEveryTurn(t *testing.T) {
	t.Parallel()
	c, segments, _ := restartRotten(t)
	scans := 0
	c.nodes[0].disk.Hook = func(op string) error {
		if op == "state.scan" {
			scans++
		}
		return nil
	}
	if c.play(time.Second); scans > segments || c.Err != nil {
		t.Errorf("a second of waiting took %d scans for %d segments (error: %v)", scans, segments, c.Err)
	}
}
