package signer

import (
	"math"
	"testing"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/lab/knownbug"
)

// playCrowd has groups make rounds for five seconds on one core, and returns the last pace.
func playCrowd(c *loadMeter, groups int, busyAt func(pace time.Duration) float64) (pace time.Duration) {
	c.busy = func(time.Time) float64 { return min(busyAt(pace), 1) }
	all, start := make([]Signer, groups), c.measuredAt
	for now := start; now.Sub(start) < 5*time.Second; now = now.Add(50 * time.Millisecond) {
		for i := range all {
			pace = c.add(now, &all[i], 1).CrowdedPace()
		}
	}
	return pace
}

func TestGroupsThatFillACoreLengthenTheirRoundsUntilTheLoadEnds(t *testing.T) {
	const groups, roundCost, signing = 40, time.Millisecond, 0.4
	wanted := func(pace time.Duration) float64 {
		return signing + float64(groups*roundCost)/float64(max(pace, 4*time.Millisecond))
	}
	c := newLoadMeter(nil, 1)
	if pace := playCrowd(c, groups, wanted); wanted(pace) > 1 || wanted(pace) < 0.6 {
		t.Errorf("at a pace of %v the groups want %.2f cores", pace, wanted(pace))
	}
	if pace := playCrowd(c, groups, func(time.Duration) float64 { return 0.7 }); pace != 0 {
		t.Errorf("with CPU to spare the pace is %v", pace)
	}
}

func TestAFloodAmongFewGroupsLengthensNoRounds(t *testing.T) {
	if pace := playCrowd(newLoadMeter(nil, 1), fewGroups, func(time.Duration) float64 { return 1 }); pace != 0 {
		t.Errorf("the pace is %v", pace)
	}
}

// The costs are those of a real signer that shared two cores with eight other processes.
func TestGroupsOnSharedCoresLeaveTimeForMoreThanRounds(t *testing.T) {
	knownbug.Expect(t, "rounds alone want")
	const groups, roundCost, share = 20, 2 * time.Millisecond, 0.2
	wanted := func(pace time.Duration) float64 {
		return float64(groups*roundCost) / float64(max(pace, 4*time.Millisecond)) / share
	}
	if pace := playCrowd(newLoadMeter(nil, 2), groups, wanted); wanted(pace) > 1 {
		t.Errorf("at a pace of %v, rounds alone want %.1f times the process's share", pace, wanted(pace))
	}
}

// The cores do some fixed work, and rounds whose cost goes with the speedup.
func TestTheSpeedupTakesOnlyWhatIsSpare(t *testing.T) {
	var fixed, rounds float64
	speedup, now := 1.0, time.Unix(1, 0)
	m := newLoadMeter(func(time.Time) float64 { return min(fixed+rounds*speedup, 1) }, 1)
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
			speedup = m.add(now, nil, 1).Speedup()
		}
		if math.Abs(speedup-c.want) > 0.1 {
			t.Errorf("%s: a speedup of %v, want %v", c.name, speedup, c.want)
		}
	}
}
