package sim

import (
	"testing"
	"time"
)

// Chunks of history are true, whole and prompt, but each holds few epochs.
func TestASlowReplayOfWholeChunksGivesWayToACopy(t *testing.T) {
	t.Run("one peer has the history", func(t *testing.T) { replaySlowly(t, 1) })
	t.Run("all have it", func(t *testing.T) { replaySlowly(t, 1<<30) })
}

func replaySlowly(t *testing.T, othersHistory int64) {
	const keeper, laggard = 0, 6
	c := newCalm(t, 1, 1000)
	c.limits.CheckpointEpochs, c.limits.ChunkSize = 128, 2<<10
	c.refound()
	c.bringUp(keeper)
	c.limits.HistoryBytes = othersHistory
	c.bringUp(1, 2, 3, 4, 5, laggard)
	c.pay()
	c.keepDown(laggard)
	c.payFor(4 * time.Second)
	c.play(4 * time.Second)
	for peer := range laggard {
		c.net.links[peer][laggard].delay = 30 * time.Millisecond
	}
	c.bringUp(laggard)
	ready := c.playUntil(resumeLimit, func() bool { return c.report(laggard).Ready })
	if r := c.report(laggard); !ready || r.Replayed == 0 || r.Snapshots != 1 {
		t.Errorf("ready is %v after %d epochs replayed and %d copies (%v):\n%s", ready, r.Replayed, r.Snapshots, c.Err, c.describe())
	}
}
