package api

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

func TestAnEstimateHeedsTheVolumeLimit(t *testing.T) {
	knownbug.Expect(t, "more than the whole limit is allowed")
	h := start(t)
	policy := policyFor("shop", shop, h.Charter().Policy)
	policy.VolumeLimit, policy.VolumeWindow = 40_000, time.Hour
	h.Create(policy)
	h.DepositTo(1, 0, 1, 1_000_000)
	body := fmt.Sprintf(`{"withdrawals":[{"address":%q,"amount":50000}]}`, apitest.Address(1))
	if e := ok[wire.Estimates](h, h.readAt(1, shop, "estimate", body)).Estimates[0]; e.Allowed {
		t.Errorf("more than the whole limit is allowed: %+v", e)
	}
}

// One cursor covers all treasuries, so it moves past the events that the key may not see just then.
func TestAKeyThatReturnsToATreasuryGetsTheEventsItMissed(t *testing.T) {
	knownbug.Expect(t, "the stream passed over a deposit")
	h := many(t)
	next := h.follow(h.readAt(request.All, backEnd, "events", ""))
	seen := map[int64]bool{}
	readUpTo := func(amount int64) {
		for !seen[amount] {
			if e := next(); e.Deposit != nil {
				seen[e.Deposit.Amount] = true
			}
		}
	}
	h.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: policyFor("zoo", stranger, h.Charter().Policy)})
	h.DepositTo(1, 0, 1, 5000)
	h.DepositTo(2, 0, 1, 6000)
	readUpTo(6000)
	h.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: policyFor("one", backEnd, h.Charter().Policy)})
	h.DepositTo(1, 0, 1, 7000)
	if readUpTo(7000); !seen[5000] {
		t.Error("the stream passed over a deposit")
	}
}
