package client

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/server/api/wire"
)

// shedsAfter has a group take a batch every 25 ms, in spells with this silence between them, while an
// outage's backlog waits. The signers may have told the client of each silence. It reports whether a call with 40 s is then turned away.
func shedsAfter(silence time.Duration, told bool) bool {
	const backlog, batchesInASpell = 30_000, 2
	now := time.Now()
	l := &batcher{queue: make([]*call, backlog)}
	l.queue[0] = &call{queuedAt: now.Add(-12 * time.Second)}
	for range 6 {
		now = now.Add(silence)
		if told {
			began, ended := wire.ParseOutage(wire.FormatOutage(silence, 0))
			l.gauge.skip(now.Add(-began), now.Add(-ended))
		}
		for range batchesInASpell {
			now = now.Add(25 * time.Millisecond)
			for range maxBatch {
				l.answered(now)
			}
		}
	}
	b := newBook(2 * backlog)
	l.unanswered = backlog
	return b.tooLateToJoin(now, &call{batcher: l, deadline: now.Add(40 * time.Second)})
}

func TestABacklogThatDrainsQuicklyTurnsNoCallAway(t *testing.T) {
	for _, silence := range []time.Duration{0, 2 * time.Second} {
		if shedsAfter(silence, false) || shedsAfter(silence, true) {
			t.Errorf("with outages of %v, a call is turned away", silence)
		}
	}
}

func TestAQuorumThatReturnsInFitsTurnsNoCallAway(t *testing.T) {
	if shedsAfter(800*time.Millisecond, true) {
		t.Error("a call is turned away")
	}
	if !shedsAfter(800*time.Millisecond, false) {
		t.Error("a group that is as slow with no outage takes the call")
	}
}

func TestYoungerBatchesInTheLineDoNotMakeTheOldestLate(t *testing.T) {
	const batches = 8
	now, l := time.Now(), &batcher{}
	l.queue = []*call{{queuedAt: now.Add(-time.Second)}}
	for range 4 * maxBatch {
		now = now.Add(time.Second / (4 * maxBatch))
		l.answered(now)
	}
	b := newBook(batches * maxBatch)
	l.unanswered, l.queue = batches*maxBatch, nil
	var tickets [batches]ticket
	for i := range tickets {
		l.line.issue(&tickets[i], maxBatch)
	}
	for i, want := range map[int]bool{0: true, batches - 1: false} {
		c := &call{batcher: l, deadline: now.Add(time.Second)}
		if got := b.worthSending(now, c, tickets[i].callsAfter()); got != want {
			t.Errorf("with a second left, at four batches a second, batch %d is worth sending: %v", i, got)
		}
	}
}

func TestNoBatchIsMadeBesideOneThatComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := &line{emptied: make(chan struct{}, 1)}, time.Now()
		var old ticket
		l.issue(&old, maxBatch)
		go func() {
			for i, ms := range []int{10, 5, 85} { // it leaves, comes back, and leaves for good
				time.Sleep(time.Duration(ms) * time.Millisecond)
				old.wait(i == 1)
			}
		}()
		l.awaitEmpty(t.Context(), func() time.Duration { return pollEvery })
		if took := time.Since(began); took != 100*time.Millisecond+pollEvery {
			t.Errorf("the next batch was made after %v", took)
		}
	})
}
