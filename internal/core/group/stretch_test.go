package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/order"
)

func TestTimeEndsTheStretchOfACheckpoint(t *testing.T) {
	limits := DefaultLimits()
	for name, c := range map[string]struct {
		bytes  int // in each epoch
		result Result
		epochs int // from one checkpoint to the next
	}{
		"no time counts":     {limits.CheckpointBytes / 8, Result{Stretch: 15}, 8 * 16},
		"time runs out":      {limits.CheckpointBytes / 8, Result{Stretch: 15, Elapsed: stretchFor / 20}, 21},
		"bytes run out":      {limits.CheckpointBytes, Result{Stretch: 15, Elapsed: stretchFor / 20}, 16},
		"little was ordered": {limits.CheckpointBytes / 64, Result{Stretch: 15, Elapsed: time.Hour}, 64},
	} {
		s := &storage{env: &env{cfg: &Config{Limits: limits}}}
		e := order.Epoch{Blocks: []*order.Block{{Payload: make([]byte, c.bytes)}}}
		for epoch := 1; epoch <= 3*c.epochs; epoch++ {
			require.Equal(t, epoch%c.epochs == 0, s.endsCheckpoint(e, c.result), "%s: epoch %d", name, epoch)
		}
	}
}
