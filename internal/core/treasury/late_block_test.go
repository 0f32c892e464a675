package treasury_test

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// Only the liars hold a block that signer 2 made before an idle spell. They have it ordered after that
// signer's vote, so that three voters' clocks are an hour old.
func TestAnHonestBlockOrderedLateBackdatesNoAmount(t *testing.T) {
	w := newWorld(limitTo(550_000, time.Minute))
	var old treasury.Payload
	must(step(w, func(_ int, p *treasury.Payload) bool {
		old = *p
		return true
	}))
	w.Withdraw("first", 500_000)
	for range 5 {
		afterIdling(w)
	}
	wantStatus(t, w, "first", request.Committed)
	say(w, old, 2)
	var a request.Answer
	for range 2 {
		w.Withdraw("second", 500_000)
		a = must(step(w, anHourOn)).Answers[0][0]
	}
	if code(a) != request.CodeShortOfVolume {
		t.Errorf("%+v", a)
	}
}
