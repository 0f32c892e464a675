package sim

import (
	"testing"
	"time"

	"quorate/internal/core/group"
)

// Without a sync of the state, the logs are never pruned.
func TestTheStateIsSyncedThoughEachWriteLastsUntilTheNext(t *testing.T) {
	c, genesis := foundCalm(t, 1, 1000)
	c.Seed, c.limits.CheckpointEpochs, c.limits.SyncEvery = firstBehind, 16, 200*time.Millisecond
	for member := range 7 {
		c.addNode(member, genesis.Clone()).syncing.writing = time.Hour
	}
	c.play(2 * time.Second)
	for range 2 {
		before := group.NeededHistory(c.nodes[0].disk.Facts)
		if c.payFor(time.Second); group.NeededHistory(c.nodes[0].disk.Facts) == before {
			t.Fatalf("at epoch %d, a start still needs the logs from %d on", c.report(0).Epoch, before)
		}
	}
}
