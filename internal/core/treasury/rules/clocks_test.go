package rules

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheLatestStartsAgreeWithASearchOfAllSlices(t *testing.T) {
	rng, v := rand.New(rand.NewPCG(1, 2)), new(volume)
	clocksNear := func(time int64) (c Clocks) {
		for range 7 {
			c = append(c, time+rng.Int64N(4*steadyWithin))
		}
		return c
	}
	for step := range int64(5000) {
		now := step * 100
		switch rng.IntN(4) {
		case 0:
			v.spend(1, 1)
			v.date(Readings{Committed: 1, Start: Start{now, []Clocks{nil, clocksNear(now)}[rng.IntN(2)]}}, 300, false)
		case 1:
			v.slices = v.slices[len(v.slices)/20:]
		}
		clocks, member := clocksNear(now), rng.IntN(7)
		want := slices.ContainsFunc(v.slices, func(s slice) bool { return passed(clocks[member], s.Of(member), steadyWithin) })
		if got := v.beganAfter(clocks, member); got != want {
			t.Fatalf("step %d: got %t", step, got)
		}
	}
}

func TestRightClocksNeedNoSearchOfTheSlices(t *testing.T) {
	v, clocks := new(volume), make(Clocks, 7)
	for time := range int64(windowSlices) {
		v.spend(1, 1)
		v.date(Readings{Committed: 1, Start: Start{Time: time}}, 1, false)
	}
	v.beganAfter(clocks, 0)
	v.slices[100].Time = 1e9 // only a search would see this
	if v.beganAfter(clocks, 0) {
		t.Error("it went through the slices")
	}
}
