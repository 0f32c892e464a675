package replica

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

func TestOtherTreasuriesThatWaitForCoinsAreOneStallIfItLasts(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e8))
	w.Create(40, w.Policy())
	for n := range uint32(40) {
		w.DepositTo(n+1, 1e8)
	}
	for n := uint32(3); n <= 40; n++ {
		for _, id := range []string{"first", "second"} {
			w.Send(request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: 1e4})
		}
	}
	w.Step()
	r := serving(t, seven)
	r.running.treasury = w.Treasury
	now := start
	finish := func() []Stall {
		r.running.monitor.epoch = w.Epoch
		for at := now; !at.IsZero(); at = r.Survey(now) {
			if stalls := r.OtherStalls(now); stalls != nil && now.Sub(start) < heldAfter || now.Sub(start) > time.Minute {
				t.Fatalf("after %v the survey goes on, with %v", now.Sub(start), stalls)
			}
			now = at
		}
		return r.OtherStalls(now)
	}
	if s := finish(); len(s) != 1 || s[0].Cause != NoCoins || !strings.HasPrefix(s[0].Reason, "in treasury 3 (and 37 more), ") {
		t.Errorf("got %v", s)
	}
	if w.Settle(200); finish() != nil {
		t.Errorf("all is paid, and it says %v", finish())
	}
}
