package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

func TestAnEstimateHeedsTheVolumeLimit(t *testing.T) {
	for _, own := range []bool{false, true} {
		h := start(t)
		policy := policyFor("shop", shop, h.Charter().Policy)
		if policy.VolumeLimit, policy.VolumeWindow = 40_000, time.Hour; own {
			policy.VolumeLimit, policy.Requesters[0].Limits.VolumeLimit = 0, 40_000
		}
		h.Create(policy)
		h.DepositTo(1, 0, 1, 1_000_000)
		var items []string
		for _, amount := range []int{50_000, 25_000, 25_000, 5000} {
			items = append(items, fmt.Sprintf(`{"address":%q,"amount":%d}`, apitest.Address(1), amount))
		}
		for i, e := range ok[wire.Estimates](h, h.readAt(1, shop, "estimate", `{"withdrawals":[`+strings.Join(items, ",")+`]}`)).Estimates {
			if fits := i%2 == 1; e.Allowed != fits || (e.Refusal == request.CodeVolumeLimit) == fits {
				t.Errorf("the requester's own limit: %t; withdrawal %d got %+v", own, i, e)
			}
		}
	}
}
