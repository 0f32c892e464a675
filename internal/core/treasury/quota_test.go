package treasury_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// eachLimit runs a test under 50,000 satoshis an hour, as the policy's limit and as the requester's own. Of
// those, 9,000 are used, and the request "large" is approved.
func eachLimit(t *testing.T, large bitcoin.Amount, test func(*testing.T, *treasurytest.World)) {
	for name, limit := range map[string]func(*charter.Charter){
		"policy":    func(c *charter.Charter) { c.Policy.VolumeLimit = 50_000 },
		"requester": func(c *charter.Charter) { c.Policy.Requesters[0].Limits.VolumeLimit = 50_000 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(reviewing(0), limit, func(c *charter.Charter) { c.Policy.VolumeWindow = time.Hour })
			wantAnswer(t, answer(w, "small", 9000), request.Received, "")
			answer(w, "large", large)
			sendAs(w, "ann", approval("large", large))
			wantAnswer(t, sendAs(w, "bob", approval("large", large)), request.Received, "")
			w.Settle(2000)
			restart(w)
			test(t, w)
		})
	}
}

func TestAnIdleGroupWakesForARequestThatLacksVolume(t *testing.T) {
	eachLimit(t, 45_000, func(t *testing.T, w *treasurytest.World) {
		at, awaited := w.BlockDue(0)
		if wait := at.Sub(w.Time()); !awaited || wait < 59*time.Minute || wait > time.Hour {
			t.Fatalf("a block is due in %v: %t", wait, awaited)
		}
		ahead(w, at.Sub(w.Time()), 7)
		if _, awaited := w.BlockDue(0); awaited || w.Summary().HeldRequests > 0 {
			t.Fatal("at that time the request is still held, or an alarm is left")
		}
	})
}

func TestSmallRequestsLeaveAnApprovedOneItsVolume(t *testing.T) {
	eachLimit(t, 45_000, func(t *testing.T, w *treasurytest.World) {
		wantAnswer(t, answer(w, "next", 9000), request.Unknown, request.CodeShortOfVolume)
		cancelOwn(w, "large")
		wantAnswer(t, answer(w, "last", 9000), request.Received, "")
	})
}

func TestARequestAboveAWholeLimitIsPromisedNothing(t *testing.T) {
	eachLimit(t, 50_001, func(t *testing.T, w *treasurytest.World) {
		if why := answer(w, "large", 50_001).Waiting; !strings.HasPrefix(why, treasury.HeldPrefix) || strings.HasPrefix(why, treasury.ReturningPrefix) {
			t.Errorf("it waits since %q", why)
		}
		if _, awaited := w.BlockDue(0); awaited {
			t.Error("it has an alarm")
		}
		wantAnswer(t, answer(w, "next", 9000), request.Received, "")
	})
}

// Three are sent in a window, which is three fifths of the limit.
func TestSmallReviewedRequestsLeaveAnOlderOneItsVolume(t *testing.T) {
	eachLimit(t, 45_000, func(t *testing.T, w *treasurytest.World) {
		setPolicy(w, func(p *charter.Policy) { p.VolumeWindow = 6 * time.Second })
		for i := range 12 {
			id := fmt.Sprint(i)
			answer(w, id, 10_001)
			sendAs(w, "ann", approval(id, 10_001))
			sendAs(w, "bob", approval(id, 10_001))
			restart(w)
			for range 2000 / treasurytest.EpochMillis {
				w.Step()
			}
		}
		if strings.HasPrefix(answer(w, "large", 45_000).Waiting, treasury.HeldPrefix) {
			t.Error("after four windows it is still held")
		}
		for range 30_000 / treasurytest.EpochMillis {
			w.Step()
		}
		if s := w.Summary(); s.Totals.Confirmed != 14 {
			t.Errorf("in the end: %+v", s)
		}
	})
}
