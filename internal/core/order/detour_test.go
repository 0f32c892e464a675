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

// With five signers, each round needs them all. The first block that names the missing one would come a round later.
func TestAPeerPassesOnABlockThatIsOverdue(t *testing.T) {
	t.Parallel()
	var w *world
	w = newWorld(7, 5, 0, stalled(&w, sites("abcde--", nil), [2]int{2, 0}, 3*time.Second, 3600*ms))
	w.run(5 * time.Second)
	if got := slices.Max(w.waits(t, 0, 2500*ms, 4*time.Second)); got > 345*ms {
		t.Errorf("the wait is %v", got)
	}
}

func TestDetoursAreTakenOnlyAroundAStall(t *testing.T) {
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

// Signer 2 is late, so its peers take detours. Signer 0 then reads its neighbour's copy a moment before the author's own.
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
	w.run(3500 * ms)
	if n := w.nodes[0]; slices.Max(n.relays.routes[2].taken) == 0 || n.CutOff() != 0 {
		t.Errorf("leases until %v; cut off: %07b", n.relays.routes[2].taken, n.CutOff())
	}
}
