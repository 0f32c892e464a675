package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/plan"
)

func TestTimeCountsTowardsACheckpointOnlyFromPlan8(t *testing.T) {
	at := func(version int, ms int64) *plan.Status {
		return &plan.Status{Version: version, Time: time.UnixMilli(ms)}
	}
	require.Zero(t, elapsed(at(7, 100), at(7, 180)), "earlier releases must agree on the checkpoints")
	require.Equal(t, 80*time.Millisecond, elapsed(at(8, 100), at(8, 180)))
	require.Zero(t, elapsed(at(8, 180), at(8, 100)))
	require.Equal(t, time.Hour, elapsed(at(8, 0), at(8, 1<<60)), "a sum must not overflow")
}
