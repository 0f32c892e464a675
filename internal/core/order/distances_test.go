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

// The stored records may be from before the epoch at which the replay begins, or from after it.
func TestASignerThatRestartsKnowsWhoIsOnProbation(t *testing.T) {
	t.Parallel()
	w := newWorld(7, 5, 0, sites("VVWWII-", continents))
	w.run(2 * time.Second)
	n := w.nodes[0].Orderer
	var epochs []Epoch
	var stored [][]byte
	var progress []Progress
	for i := range 40 {
		stored, progress = append(stored, n.Distances()), append(progress, n.Progress())
		e := Epoch{Round: n.Next(), Slots: Everyone(6)}
		if i%6 == 5 {
			e.Slots = e.Slots.Without(3)
		}
		for author := range 6 {
			e.Blocks = append(e.Blocks, &Block{Ref: Ref{Round: e.Round, Author: author}})
		}
		n.Adopt(e)
		epochs = append(epochs, e)
	}
	want := n.pacer.cohorts.records
	if want[3].backIn <= n.Next() {
		t.Fatal("signer 3 is not on probation")
	}
	for _, c := range []struct{ stored, replayed int }{{38, 38}, {38, 20}, {37, 38}} {
		again := New(w.group, 0, nil, progress[c.replayed])
		again.RecallDistances(stored[c.stored])
		for _, e := range epochs[c.replayed:] {
			again.Adopt(e)
		}
		if got := again.pacer.cohorts.records[3]; got.backIn != want[3].backIn || got.strikes != want[3].strikes {
			t.Errorf("%+v: the record is %+v, and was %+v", c, got, want[3])
		}
	}
}
