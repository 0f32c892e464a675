package cosign

import (
	"slices"
	"testing"
	"time"
)

// A signer that reported a long backlog after each hiccup would be left out of every signing set, and run dry.
func TestTheBacklogFollowsTheSpeedOfSigningThroughAHiccup(t *testing.T) {
	const each = 30 * time.Microsecond
	g := newGroup(window)
	c := g.signers[0]
	var jobs []*Job
	for c.Signatures < 2*timedInputs {
		out, _ := c.Advance(g.now, window, time.Second)
		jobs = append(jobs, out.Sign...)
		if len(out.Send) > 1 {
			t.Fatalf("one job's shares go in %d messages", len(out.Send))
		}
		g.now = g.now.Add(each * time.Duration(jobs[0].inputs))
		c.Signed(g.now, jobs[0], slices.Repeat([]Signatures{{{1}}}, len(jobs[0].Items)))
		jobs = jobs[1:]
	}
	c.Advance(g.now, window, time.Second)
	want := each * time.Duration(c.atWork+len(c.queues[0].toSign))
	if got := c.Backlog(g.now.Add(want / 4)); got != want {
		t.Errorf("a backlog of %v is reported as %v", want, got)
	}
	if got := c.Backlog(g.now.Add(time.Second)); got != time.Second {
		t.Errorf("after a second with no progress the report is %v", got)
	}
}

func TestLongTurnsOfTheCallerDontStarveTheWorkers(t *testing.T) {
	const each, turn = 100 * time.Microsecond, 100 * time.Millisecond
	g := newGroup(window)
	c := g.signers[0]
	var busy time.Duration
	for range 4 {
		out, _ := c.Advance(g.now, window, turn)
		busy = 0
		for _, job := range out.Sign {
			busy += each * time.Duration(job.inputs)
			c.Signed(g.now.Add(busy), job, slices.Repeat([]Signatures{{{1}}}, len(job.Items)))
		}
		g.now = g.now.Add(max(turn, busy))
		if c.inputTime != 0 && c.inputTime != each {
			t.Fatalf("an input seems to take %v", c.inputTime)
		}
		if c.inputTime != 0 && busy < turn/2 {
			t.Fatalf("the worker has %v of work for a turn of %v", busy, turn)
		}
	}
}
