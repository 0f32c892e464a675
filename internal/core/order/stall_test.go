package order

import (
	"slices"
	"testing"
	"time"
)

// stalled delays what is sent on one link between two times until the second.
func stalled(w **world, usual func(from, to int) time.Duration, link [2]int, from, to time.Duration) func(int, int) time.Duration {
	return func(a, b int) time.Duration {
		if at := (*w).now.Sub(start); [2]int{a, b} == link && from <= at && at < to {
			return usual(a, b) + to - at
		}
		return usual(a, b)
	}
}

func TestLeasesAreTakenOnlyAroundAStall(t *testing.T) {
	var w *world
	w = newWorld(7, 5, 0, stalled(&w, sites("VVWWIIT", continents), [2]int{2, 0}, 6*time.Second, 6300*ms))
	leased := func() bool {
		return slices.ContainsFunc(w.nodes, func(n *node) bool {
			return slices.ContainsFunc(n.relays.routes, func(r route) bool { return slices.Max(r.taken) > n.top })
		})
	}
	for i, want := range []bool{false, true, false} {
		w.run([]time.Duration{6 * time.Second, 500 * ms, 5 * time.Second}[i])
		if leased() != want {
			t.Errorf("after %v, a lease runs: %t", w.now.Sub(start), !want)
		}
	}
}

func TestAStallDoesNotLengthenALinksFigure(t *testing.T) {
	var w *world
	w = newWorld(7, 5, 0, stalled(&w, sites("VVWWIIT", continents), [2]int{2, 0}, 3*time.Second, 3900*ms))
	w.run(3 * time.Second)
	for range 1500 {
		w.run(ms)
		if trip := w.nodes[0].sounder.measured.Trips[2]; trip > 72*ms {
			t.Fatalf("after %v the round trip seems to be %v", w.now.Sub(start), trip)
		}
	}
}

// Signer 2 is late while signer 0 has a lease for it. Signer 0 then reads its neighbour's copy a moment before the author's own.
func TestACopyThatWinsByAMomentShowsNoCut(t *testing.T) {
	var w *world
	usual := sites("VVWWIIT", continents)
	w = newWorld(7, 5, 0, func(from, to int) time.Duration {
		delay := usual(from, to)
		if at := w.now.Sub(start); from == 2 && at >= 3*time.Second && at < 3100*ms {
			delay += 50 * ms
		}
		if from == 2 && to == 0 {
			delay += 5 * ms
		}
		return delay
	})
	w.run(2900 * ms)
	n := w.nodes[0]
	n.relays.take(3, 2, n.top+leaseRounds)
	w.run(600 * ms)
	if passed := w.nodes[3].relays.routes[2].given[0].passed; passed == 0 || n.CutOff() != 0 {
		t.Errorf("blocks were passed on up to round %d; cut off: %07b", passed, n.CutOff())
	}
}
