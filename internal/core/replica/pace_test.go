package replica

import (
	"testing"
	"time"

	"quorate/internal/core/order"
)

func TestPace(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		workload
		usual, quickest time.Duration
	}{
		"light load":         {workload{rate: 100}, 4 * ms, ms},
		"more load":          {workload{rate: 16_000}, 20 * ms, 5 * ms},
		"a fast machine":     {workload{rate: 50_000}, 30 * ms, 15 * ms / 2},
		"overload":           {workload{rate: 50_000, backlog: 200 * ms}, 50 * ms, 50 * ms},
		"slow peers":         {workload{rate: 100, quorumTime: 4 * ms}, 6 * ms, 6 * ms},
		"distant peers":      {workload{rate: 100, quorumTime: 40 * ms}, 7 * ms, 7 * ms},
		"a signer is absent": {workload{rate: 8000, absent: order.Set(0).With(3)}, 10 * ms, 10 * ms},
		"several requesters": {workload{rate: 16_000, shared: true}, 10 * ms, 5 * ms},
		"beside a flood":     {workload{rate: 16_000, shared: true, backlog: 200 * ms, common: 20 * ms}, 10 * ms, 10 * ms},
		"all are overloaded": {workload{rate: 16_000, shared: true, backlog: 80 * ms, common: 60 * ms}, 20 * ms, 20 * ms},
		"and far behind":     {workload{rate: 16_000, shared: true, backlog: 900 * ms, common: 800 * ms}, 40 * ms, 40 * ms},
		"a backlog of news":  {workload{rate: 8000, events: feedBacklog + 1}, 4 * ms, 5 * ms / 2},
	} {
		usual := c.pace()
		if c.load.Strain = -1; usual != c.usual || c.pace() != c.quickest {
			t.Errorf("%s: %v, and %v with CPU to spare", name, usual, c.pace())
		}
	}
}
