package gateway

import (
	"slices"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/server/api/apitest"
)

// The client asks about a thousand at a time.
func TestALongEstimateCountsNoExemptAmountAsVolume(t *testing.T) {
	w := newWorld(t)
	policy := w.group.Charter().Policy
	policy.VolumeLimit, policy.VolumeWindow, policy.Exempt = 5_000_000, time.Hour, []string{apitest.Address(2)}
	w.group.Create(&policy)
	w.group.DepositTo(2, 0, 1, 1_000_000_000)
	list := slices.Repeat([]client.Withdrawal{{Address: apitest.Address(2), Amount: 100_000}}, 1000)
	list = append(list, slices.Repeat([]client.Withdrawal{{Address: apitest.Address(1), Amount: 50_000}}, 101)...)
	got, err := w.client(2).Estimate(t.Context(), list)
	w.must(err)
	if first, last := got[1000], got[1100]; !first.Allowed || last.Refusal != client.CodeVolumeLimit || last.Fee == 0 {
		t.Errorf("after the exempt ones come %+v and at last %+v", first, last)
	}
}
