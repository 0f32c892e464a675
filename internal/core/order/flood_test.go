package order

import (
	"slices"
	"testing"
	"time"
)

// floodedWorld has five honest nodes, 0 to 4. Signers 5 and 6 run one pair of copies for each of them,
// so each honest signer is shown its own version of every block of theirs, 1 MiB large. heard says
// when the liars' messages get through.
func floodedWorld(heard func(elapsed time.Duration) bool) *world {
	w := newWorld(7, 5, 0, nil)
	w.group.Depth = 256
	_, keys := testGroup(7, 5, 256)
	for i := 7; i < 15; i++ {
		liar := 5 + (i-5)%2
		w.nodes = append(w.nodes, &node{Orderer: New(w.group, liar, keys[liar], Genesis())})
	}
	for _, n := range w.nodes[5:] {
		n.SetPace(4 * time.Millisecond)
		n.decoded = 1 << 20
	}
	w.delay = func(from, to int) time.Duration {
		switch camp := (from - 5) / 2; {
		case from < 5:
			return 2 * time.Millisecond
		case to == camp && heard(w.now.Sub(start)), to >= 5 && (to-5)/2 == camp:
			return 0
		}
		return -1
	}
	return w
}

func TestAFloodOfLargeTwinsStopsNobody(t *testing.T) {
	const ms, flood = time.Millisecond, 3 * time.Second
	for name, heard := range map[string]func(time.Duration) bool{
		"steady":                    func(time.Duration) bool { return true },
		"hoarded, then released":    func(d time.Duration) bool { return d > 800*ms },
		"released in bursts":        func(d time.Duration) bool { return d%(300*ms) > 200*ms },
		"released every few rounds": func(d time.Duration) bool { return d%(40*ms) > 25*ms },
		"with short silences":       func(d time.Duration) bool { return d%(200*ms) > 20*ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := floodedWorld(func(d time.Duration) bool { return d < flood && heard(d) })
			for range flood / (100 * ms) {
				w.run(100 * ms)
				for i, n := range w.nodes[:5] {
					checkBudgets(t, i, n.Orderer)
				}
			}
			w.check(t, Everyone(5), 100)
			// Now every honest signer is needed, with all that it has referenced.
			during := w.nodes[0].Next()
			w.run(time.Second)
			w.check(t, Everyone(5), during+100)
			t.Logf("%d epochs during the flood, and %d in the second after", during, w.nodes[0].Next()-during)
		})
	}
}

func checkBudgets(t *testing.T, i int, o *Orderer) {
	t.Helper()
	held := make([]int, o.group.size())
	for _, v := range o.blocks {
		if v.twin && v.inBucket == nil || !v.complete {
			held[v.payer] += max(v.weight(), minCharge)
		}
	}
	for payer, bytes := range held {
		if bytes != o.budgets.charged[payer] || bytes > budget {
			t.Fatalf("node %d holds %d bytes for signer %d, and counts %d", i, bytes, payer, o.budgets.charged[payer])
		}
	}
}

// A signer with an old disk makes twins too, and the group may need it at once.
func TestAnAuthorOfTwinsStillMakesTheQuorum(t *testing.T) {
	var w *world
	w = newWorld(7, 5, 1, func(from, _ int) time.Duration {
		if from == 5 || from == 6 || from == 7 && w.now.Sub(start) > 50*time.Millisecond {
			return -1
		}
		return time.Millisecond
	})
	for _, n := range w.nodes {
		n.decoded = 256 << 10
	}
	w.run(2 * time.Second)
	if _, ok := w.nodes[1].Twins(0); !ok {
		t.Fatal("signer 0 made no twins")
	}
	w.check(t, Everyone(5), 400)
}

// liarChain returns signer 6's blocks of rounds 1 to n, on top of those that o holds.
func liarChain(o *Orderer, n uint64) (chain []*Block) {
	_, keys := testGroup(7, 5, 0)
	for round := uint64(1); round <= n; round++ {
		b := &Block{Ref: at(round, 6)}
		if round > 1 {
			for _, v := range o.peek(round - 1).vertices {
				b.Parents = append(b.Parents, v.Ref)
			}
			b.Parents = append(b.Parents, chain[round-2].Ref)
			slices.SortFunc(b.Parents, compareRefs)
		}
		o.group.Seal(b, keys[6])
		chain = append(chain, b)
	}
	return chain
}

func TestAChainThatOneHonestSignerHoldsIsFetchedFromIt(t *testing.T) {
	w := newWorld(7, 5, 0, func(from, _ int) time.Duration {
		if from >= 5 {
			return -1
		}
		return time.Millisecond
	})
	w.group.Depth = 256
	w.run(500 * time.Millisecond)
	chain, before := liarChain(w.nodes[4].Orderer, 100), w.nodes[0].Next()
	for _, b := range chain {
		w.nodes[4].Add(w.now, 6, b)
	}
	// The liar is the first to bring the others every second link, and then doesn't answer for the next.
	for range 500 {
		w.run(time.Millisecond)
		for _, n := range w.nodes[:4] {
			for _, b := range chain {
				if b.Round%2 == 0 && n.fetcher.want(b.Ref) != nil {
					n.Add(w.now, 6, b)
				}
			}
		}
	}
	w.check(t, Everyone(5), before+10)
}

func TestAWaitingTwinDoesNotKeepOutACompleteBlock(t *testing.T) {
	g, keys := testGroup(4, 3, 8)
	o := New(g, 0, keys[0], Genesis())
	var parents []Ref
	for author := 1; author < 4; author++ {
		b := &Block{Ref: at(1, author)}
		g.Seal(b, keys[author])
		o.Add(start, author, b)
		parents = append(parents, b.Ref)
	}
	for _, b := range []*Block{{Ref: at(2, 3), Parents: []Ref{at(1, 1), at(1, 2), at(1, 3)}}, {Ref: at(2, 3), Parents: parents}} {
		g.Seal(b, keys[3])
		o.Add(start, 3, b)
	}
	if o.Latest(3) != 2 {
		t.Fatal("the complete block was not accepted")
	}
}

func TestAStuckOrderDoesNotLingerForTheDead(t *testing.T) {
	g, keys := testGroup(7, 5, 64)
	o := New(g, 0, keys[0], Genesis())
	o.top, o.pacer.timely = 2*usualLag, 0
	o.round(o.top).quorumAt = start
	o.pacer.heardAt[5], o.pacer.heardAt[6] = start.Add(-maxLinger/2), start.Add(-2*maxLinger)
	if awaited := o.pacer.awaited(); awaited != Set(0).With(5) {
		t.Fatalf("it waits for %07b", awaited)
	}
}
