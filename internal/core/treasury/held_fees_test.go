package treasury_test

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

func TestARequestThatAPauseHeldKeepsItsBoundOnFees(t *testing.T) {
	for name, reviewed := range map[string]bool{"plain": false, "approved": true} {
		t.Run(name, func(t *testing.T) {
			w := gatheringWorld()
			w.FeeRate = 2
			if reviewed {
				var c charter.Charter
				reviewing(time.Hour)(&c)
				setPolicy(w, func(p *charter.Policy) { p.Controls = c.Policy.Controls })
				wantAnswer(t, ask(w, "a", 30_000), request.Pending, "")
				decide(w, charter.Pause) // or its release would pay it at once
				wantAnswer(t, sendApproved(w, 0, "a", 30_000), request.Received, "")
			} else {
				answer(w, "a", 30_000)
			}
			followRunbook(w)
			wantHeld(t, w, "a", "removed its key")
			w.FeeRate = 40
			listKeys(w, stolen)
			wantFees(t, w, 2000, 3000)
		})
	}
}
