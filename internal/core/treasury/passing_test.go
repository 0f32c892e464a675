package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// behindAHeldRequest leaves exempt payments nearly 200,000 for their fees, at 10 a vbyte.
func behindAHeldRequest(t *testing.T) *treasurytest.World {
	w := groupUnder(treasury.Version, 1, reviewing(time.Hour), exempting, limitTo(1e6, time.Hour), func(c *charter.Charter) {
		c.Policy.ReviewAbove, c.Policy.ShareUpTo, c.Policy.ShareWait = 500_000, 10, time.Second
	})
	w.FeeRate = 10
	depositCoins(w, 0, 100, 5e6)
	answer(w, "first", 300_000)
	for range 600 {
		w.Step()
	}
	wantStatus(t, w, "first", request.Confirmed)
	wantHeldFor(t, sendApproved(w, 0, "large", 800_000), request.CodeVolumeLimit)
	return w
}

func TestExemptPaymentsUseOnlyTheirFeesOfAHeldRequestsRoom(t *testing.T) {
	w := behindAHeldRequest(t)
	before := w.Summary().Totals.Fees
	for i := 0; i < 200 && sendCold(w, fmt.Sprint("cold", i), 1e6).Status == request.Received; i++ {
		runFor(w, 220)
		restart(w)
	}
	if fees := w.Summary().Totals.Fees - before; fees < 180_000 || fees > 200_000 {
		t.Errorf("exempt payments have spent %d of the 200,000 that the held request leaves", fees)
	}
}

func TestCancelledExemptPaymentsUseNoneOfAHeldRequestsRoom(t *testing.T) {
	w := behindAHeldRequest(t)
	for i := range 100 {
		id := fmt.Sprint("cold", i)
		if a := sendCold(w, id, 1e6); a.Status != request.Received {
			t.Fatalf("after %d cancels, an exempt payment gets %q", i, code(a))
		}
		cancelOwn(w, id)
		wantCancelledIn(t, w, 0, id)
	}
}
