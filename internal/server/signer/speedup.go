package signer

import (
	"math"
	"sync"
	"time"

	"quorate/internal/base/cpu"
	"quorate/internal/core/replica"
)

const (
	// busyTarget is how busy shorter rounds may make the cores. Past it they gain little, and the hosts
	// of some virtual machines stop them. See journal/spare-cpu.md.
	busyTarget = 0.6
	// measureFor is long enough for a kernel that counts in hundredths of a second.
	measureFor = 250 * time.Millisecond
)

// processGovernor is for all groups in the process.
var processGovernor = sync.OnceValue(func() *governor { return &governor{busy: cpu.NewMeter().Busy} })

// governor spends spare CPU on shorter rounds. It measures only when a round is made, so an idle process pays nothing.
type governor struct {
	busy func(now time.Time) float64 // since the last call

	mu         sync.Mutex
	measuredAt time.Time
	times      float64
}

// speedup returns what to give [replica.Replica.SetSpeedup].
func (g *governor) speedup(now time.Time) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.Sub(g.measuredAt) >= measureFor {
		// The load goes about as the root of the number of rounds, so one step comes near the target.
		times := max(g.times, 1) * math.Pow(busyTarget/g.busy(now), 2)
		g.times, g.measuredAt = min(max(times, 1), replica.MaxSpeedup), now
	}
	return g.times
}
