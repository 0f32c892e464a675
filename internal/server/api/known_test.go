package api

import (
	"fmt"
	"testing"
	"time"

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
