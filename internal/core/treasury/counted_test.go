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
