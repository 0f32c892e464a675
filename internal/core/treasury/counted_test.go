package treasury_test

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

func TestACancelGivesBackARequestersVolume(t *testing.T) {
	w := newWorld(func(c *charter.Charter) {
		c.Policy.ShareUpTo, c.Policy.ShareWait = 100, time.Second
		c.Policy.Requesters[0].Limits.VolumeLimit, c.Policy.VolumeWindow = 50_000, time.Hour
	})
	wantAnswer(t, answer(w, "a", 40_000), request.Received, "")
	cancelOwn(w, "a")
	cancelOwn(w, "a")
	wantCancelled(t, w, "a", 40_000)
	if a := answer(w, "b", 40_000); a.Status != request.Received {
		t.Errorf("the cancelled amount still counts: %q", code(a))
	}
	if a := answer(w, "c", 10_001); a.Status == request.Received {
		t.Error("more was given back than was cancelled")
	}
}

func TestAHeldRequestIsNotKeptOutByItsOwnVolume(t *testing.T) {
	w := newWorld(func(c *charter.Charter) {
		c.Policy.ShareUpTo, c.Policy.ShareWait = 100, 10*time.Second
		c.Policy.Requesters[0].Limits.VolumeLimit, c.Policy.VolumeWindow = 50_000, time.Hour
	})
	wantAnswer(t, answer(w, "a", 40_000), request.Received, "")
	listed := w.Rules().Policy.Requesters
	approve(w, charter.Change{Action: charter.Pause, Version: w.Rules().Version}, 1000, 0, 1, 2, 3, 4)
	for range 2 {
		setPolicy(w, func(p *charter.Policy) { p.Requesters = nil })
		if restart(w); w.Summary().HeldRequests != 1 {
			t.Fatal("without its key it is not held")
		}
		if setPolicy(w, func(p *charter.Policy) { p.Requesters = listed }); w.Summary().HeldRequests != 0 {
			t.Fatalf("with its key back: %s", answer(w, "a", 40_000).Waiting)
		}
	}
	approve(w, charter.Change{Action: charter.Resume, Version: w.Rules().Version}, 1000, 0, 1, 2, 3, 4)
	wantAnswer(t, answer(w, "b", 10_000), request.Received, "")
	if a := answer(w, "c", 1000); a.Status == request.Received {
		t.Error("the released amount doesn't count")
	}
}
