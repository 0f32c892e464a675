package order

import (
	"testing"
	"time"
)

func TestSignersThatRecallTheirDistancesDecideTheFirstRoundsAtOnce(t *testing.T) {
	t.Parallel()
	delays := sites("VVWWIIT", continents)
	before, forgetful, recalling := newWorld(7, 5, 0, delays), newWorld(7, 5, 0, delays), newWorld(7, 5, 0, delays)
	before.run(3 * time.Second)
	for i, n := range before.nodes {
		recalling.nodes[i].RecallDistances(n.Distances())
		forgetful.nodes[i].RecallDistances(n.Distances()[1:]) // it is damaged
	}
	forgetful.run(2 * time.Second)
	recalling.run(2 * time.Second)
	usual := p99(before.waits(t, 0, 1500*ms, 2*time.Second))
	if got := p99(recalling.waits(t, 0, 0, 500*ms)); got > usual+usual/8 {
		t.Errorf("the first waits are %v, and later ones %v", got, usual)
	}
	if got := p99(forgetful.waits(t, 0, 0, 500*ms)); got < usual+usual/2 {
		t.Errorf("the first waits are only %v anyway, and later ones %v", got, usual)
	}
}

func TestNearSignersKeepNoDistances(t *testing.T) {
	t.Parallel()
	w := newWorld(7, 5, 0, func(int, int) time.Duration { return ms })
	if w.run(time.Second); w.nodes[0].Distances() != nil {
		t.Error("it keeps some")
	}
}
