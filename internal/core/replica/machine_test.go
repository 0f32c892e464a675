package replica

import (
	"testing"

	"quorate/internal/core/plan"
)

// Signers of two releases must end their checkpoints at the same epochs.
func TestCheckpointsBecomeRarerOnlyUnderPlan7(t *testing.T) {
	for _, c := range []struct {
		version    int
		treasuries uint32
		want       int
	}{{6, 1, 0}, {6, 1024, 2}, {6, 10_000, 3}, {7, 511, 0}, {7, 4096, 8}, {7, 1_000_000, 15}} {
		if got := stretch(&plan.Status{Version: c.version, Treasuries: c.treasuries}); got != c.want {
			t.Errorf("%d treasuries under plan %d: %d, not %d", c.treasuries, c.version, got, c.want)
		}
	}
}
