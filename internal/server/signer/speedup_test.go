package signer

import (
	"math"
	"testing"
	"time"

	"quorate/internal/core/replica"
)

// The cores do some fixed work, and rounds whose cost goes with the speedup.
func TestTheSpeedupTakesOnlyWhatIsSpare(t *testing.T) {
	var fixed, rounds float64
	speedup, now := 1.0, time.Unix(1, 0)
	g := &governor{busy: func(time.Time) float64 { return min(fixed+rounds*speedup, 1) }}
	for _, c := range []struct {
		name          string
		fixed, rounds float64
		steps         int
		want          float64
	}{
		{"idle", 0, 0, 1, replica.MaxSpeedup},
		{"full", 1, 0, 2, 1},
		{"half of the load is rounds", 0.2, 0.2, 3, 2},
		{"little of it is", 0.45, 0.05, 12, 3},
		{"others fill the cores", 0.65, 0.05, 4, 1},
	} {
		fixed, rounds = c.fixed, c.rounds
		for range c.steps {
			now = now.Add(measureFor)
			speedup = g.speedup(now)
		}
		if math.Abs(speedup-c.want) > 0.1 {
			t.Errorf("%s: a speedup of %v, want %v", c.name, speedup, c.want)
		}
	}
}
