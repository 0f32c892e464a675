package client

import (
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

// shedsAfter has a group take a batch every 25 ms, in spells with this silence between them, while an
// outage's backlog waits. It reports whether a call with 40 s is then turned away.
func shedsAfter(silence time.Duration) bool {
	const backlog, batchesInASpell = 30_000, 2
	now := time.Now()
	l := &batcher{queue: make([]*call, backlog)}
	l.queue[0] = &call{queuedAt: now.Add(-12 * time.Second)}
	for range 6 {
		now = now.Add(silence)
		for range batchesInASpell {
			now = now.Add(25 * time.Millisecond)
			for range maxBatch {
				l.answered(now)
			}
		}
	}
	b := newBook(2 * backlog)
	b.pending = backlog
	return b.tooLateToJoin(now, &call{batcher: l, deadline: now.Add(40 * time.Second)})
}

func TestABacklogThatDrainsQuicklyTurnsNoCallAway(t *testing.T) {
	for _, silence := range []time.Duration{0, 2 * time.Second} {
		if shedsAfter(silence) {
			t.Errorf("with outages of %v, a call is turned away", silence)
		}
	}
}

func TestAQuorumThatReturnsInFitsTurnsNoCallAway(t *testing.T) {
	knownbug.Expect(t, "a call is turned away")
	if shedsAfter(800 * time.Millisecond) {
		t.Error("a call is turned away")
	}
}
