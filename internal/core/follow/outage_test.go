package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

func TestReportsGoWholeWhereThePlanWouldDropALoneOne(t *testing.T) {
	status := new(plan.Status)
	f := New(Config{Status: func() *plan.Status { return status }, Carries: func(*treasury.Report) bool { return false }})
	block := func(entries int) (brief []uint64) {
		for range entries {
			f.reports = append(f.reports, treasury.Report{Position: uint64(len(f.reports) + 1)})
		}
		var payload treasury.Payload
		f.TakeNews(&payload)
		require.Len(t, payload.Reports, entries)
		for _, r := range payload.Reports {
			if r.Digest != noHash {
				brief = append(brief, r.Position)
			}
		}
		return brief
	}
	for _, position := range append(block(2*treasury.BriefReach), block(10)...) {
		require.LessOrEqual(t, position, uint64(treasury.BriefReach))
	}
	for range treasury.BriefReach / 8 {
		status.Position = f.reported
		block(8)
	}
	require.Len(t, block(8), 8, "reports are brief again once the backlog has gone")
}
