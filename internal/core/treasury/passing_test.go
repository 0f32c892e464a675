package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

func TestCancelledExemptPaymentsUseNoneOfAHeldRequestsRoom(t *testing.T) {
	knownbug.Expect(t, `after [1-9]\d* cancels, .*"volume_limit"`)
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
	for i := range 100 {
		id := fmt.Sprint("cold", i)
		if a := sendCold(w, id, 1e6); a.Status != request.Received {
			t.Fatalf("after %d cancels, an exempt payment gets %q", i, code(a))
		}
		cancelOwn(w, id)
		wantCancelledIn(t, w, 0, id)
	}
}
