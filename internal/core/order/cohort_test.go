package order

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/lab/knownbug"
)

const ms = time.Millisecond

// sites returns the delays between signers whose sites are letters. A dash is a dead signer.
func sites(of string, trips map[string]int) func(from, to int) time.Duration {
	return func(from, to int) time.Duration {
		a, b := of[from:from+1], of[to:to+1]
		switch {
		case a == "-" || b == "-":
			return -1
		case a == b:
			return 0
		case trips == nil:
			return 40 * ms
		}
		return time.Duration(trips[a+b]+trips[b+a]) * ms / 2
	}
}

var continents = map[string]int{"VW": 67, "VI": 70, "VT": 158, "WI": 133, "WT": 100, "IT": 234}

// waits returns, in ascending order, how long a request that reaches a signer in each millisecond of a span waits until a quorum has ordered it.
func (w *world) waits(t *testing.T, signer int, from, to time.Duration) (waits []time.Duration) {
	made := w.nodes[signer].made
	for at := start.Add(from); at.Before(start.Add(to)); at = at.Add(ms) {
		made = made[slices.IndexFunc(made, func(b timed) bool { return !b.at.Before(at) }):]
		var decided []time.Duration
		for _, n := range w.nodes {
			if when, ok := n.decided[made[0].Ref]; ok {
				decided = append(decided, when.Sub(at))
			}
		}
		if len(decided) < w.group.Quorum {
			t.Fatalf("the block of round %d is not ordered", made[0].Round)
		}
		slices.Sort(decided)
		waits = append(waits, decided[w.group.Quorum-1])
	}
	slices.Sort(waits)
	return waits
}

func p99(waits []time.Duration) time.Duration { return waits[len(waits)*99/100] }

// The least is three hops, each of which waits for a quorum, and one round's wait for a block.
func TestUnevenDistancesCostLittleMoreThanTheirFloor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sites  string
		signer int
		most   time.Duration
	}{
		"all up":              {"VVWWIIT", 0, (168 + 67 + 20) * ms},
		"the nearest dead":    {"--WWIIT", 2, (301 + 117 + 20) * ms},
		"the middle dead":     {"VV--IIT", 0, (313 + 117 + 20) * ms},
		"half a site dead":    {"VVWW-IT", 0, (168 + 67 + 20) * ms},
		"an outsider's block": {"VVWWIIT", 6, (168 + 67 + 2*67 + 20) * ms},
	} {
		w := newWorld(7, 5, 0, sites(c.sites, continents))
		w.run(6 * time.Second)
		if got := p99(w.waits(t, c.signer, 3*time.Second, 5*time.Second)); got > c.most {
			t.Errorf("%s: the wait is %v, and more than %v", name, got, c.most)
		}
	}
}

func TestASignerThatTheQuorumCanSpareAddsLittle(t *testing.T) {
	t.Parallel()
	for name, extra := range map[string]func(at time.Duration) time.Duration{
		"a little slow":          func(time.Duration) time.Duration { return 25 * ms },
		"far":                    func(time.Duration) time.Duration { return 150 * ms },
		"flapping":               func(at time.Duration) time.Duration { return time.Duration(int(at.Seconds())%2*200) * ms },
		"flapping by a round":    func(at time.Duration) time.Duration { return time.Duration(int(at.Seconds())%2*60) * ms },
		"suddenly far":           func(at time.Duration) time.Duration { return time.Duration(min(at.Milliseconds()/5500, 1)*125) * ms },
		"suddenly a little slow": func(at time.Duration) time.Duration { return time.Duration(min(at.Milliseconds()/4500, 1)*30) * ms },
	} {
		wantLittleAdded(t, name, extra)
	}
}

func TestASpareSignerThatFlapsByLessThanARoundAddsLittle(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "flapping a little: the wait is")
	wantLittleAdded(t, "flapping a little", func(at time.Duration) time.Duration { return time.Duration(int(at.Seconds())%2*30) * ms })
}

// wantLittleAdded delays what one signer of seven sends, and checks the others' slowest waits.
func wantLittleAdded(t *testing.T, name string, extra func(at time.Duration) time.Duration) {
	t.Helper()
	const alone = 160 * ms // four hops
	var w *world
	w = newWorld(7, 5, 0, func(from, to int) time.Duration {
		if from == 6 {
			return 40*ms + extra(w.now.Sub(start))
		}
		return 40 * ms
	})
	w.run(13 * time.Second)
	if got := p99(w.waits(t, 0, 6*time.Second, 12*time.Second)); got > alone*115/100 {
		t.Errorf("%s: the wait is %v", name, got)
	}
}

// A collection of garbage holds up a signer's blocks like this.
func TestAMembersBriefStallCostsOnlyItsOwnLength(t *testing.T) {
	t.Parallel()
	for member := range 6 {
		for _, stall := range []time.Duration{70 * ms, 90 * ms, 110 * ms} {
			var w *world
			usual := sites("VVWWIIT", continents)
			w = newWorld(7, 5, 0, func(from, to int) time.Duration {
				if at := w.now.Sub(start); from == member && at >= 3*time.Second && at < 3*time.Second+67*ms {
					return usual(from, to) + stall
				}
				return usual(from, to)
			})
			w.run(4500 * ms)
			if got := slices.Max(w.waits(t, 0, 2500*ms, 3500*ms)); got > (168+67+20)*ms+stall {
				t.Errorf("signer %d is %v late, and the wait is %v", member, stall, got)
			}
		}
	}
}

// Its last blocks reach only the nearest peers, so the others fetch them, and take its links for cut.
func TestASiteThatDropsOutCostsOneLinger(t *testing.T) {
	t.Parallel()
	for at := 3 * time.Second; at < 3*time.Second+70*ms; at += 10 * ms {
		var w *world
		usual := sites("VVWWIIT", continents)
		w = newWorld(7, 5, 0, func(from, to int) time.Duration {
			if lost := w.now.Sub(start)+usual(from, to) >= at; lost && (from/2 == 1 || to/2 == 1) {
				return -1
			}
			return usual(from, to)
		})
		w.run(6 * time.Second)
		const steady, linger, dispute = 450 * ms, 2 * 67 * ms, 3 * 117 * ms
		if got := slices.Max(w.waits(t, 0, 2500*ms, 4500*ms)); got > steady+linger+dispute {
			t.Errorf("after a loss at %v, the wait is %v", at, got)
		}
	}
}

// Ireland's blocks follow Tokyo's, and Tokyo's Ireland's, in two chains. A stall holds up only one of those.
func TestRoundsAreEvenAgainAfterAStall(t *testing.T) {
	t.Parallel()
	var w *world
	usual := sites("--WWIIT", continents)
	w = newWorld(7, 5, 0, func(from, to int) time.Duration {
		if at, delay := w.now.Sub(start), usual(from, to); from == 6 && delay >= 0 && at >= 3*time.Second && at < 3*time.Second+117*ms {
			return delay + 30*ms
		}
		return usual(from, to)
	})
	w.run(6 * time.Second)
	made := w.nodes[2].made
	for i := len(made) - 4; i < len(made); i++ {
		if round := made[i].at.Sub(made[i-1].at); round > (117+4)*ms {
			t.Errorf("a round takes %v", round)
		}
	}
}

func TestTheWaitComesBackWhenALinkRecovers(t *testing.T) {
	t.Parallel()
	usual, slow := sites("VVWWIIT", continents), true
	w := newWorld(7, 5, 0, func(from, to int) time.Duration {
		if slow && from < 4 && from/2 != to/2 {
			return usual(from, to) + 100*ms
		}
		return usual(from, to)
	})
	w.run(5 * time.Second)
	slow = false
	w.run(4 * time.Second)
	if before, after := p99(w.waits(t, 0, 3*time.Second, 4*time.Second)), p99(w.waits(t, 0, 7*time.Second, 8*time.Second)); before < 400*ms || after > 255*ms {
		t.Errorf("the wait went from %v to %v", before, after)
	}
}

func TestNeighboursHaveNoCohort(t *testing.T) {
	w := newWorld(7, 5, 0, sites("aaaaabc", map[string]int{"ab": 200, "ac": 200, "bc": 200}))
	w.run(time.Second)
	for i, n := range w.nodes {
		if n.Far() || n.Reach() != 0 {
			t.Errorf("signer %d finds the quorum far", i)
		}
	}
}

// Each peer is told that the liars are near it, and far from some others, so honest signers pick different cohorts.
func TestFalseSoundingsCannotStopTheOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(7, 5, 0, sites("abcdefg", nil))
	w.falsify = func(from int, m *Sounding) {
		if from >= 5 {
			m.Trips = slices.Repeat([]time.Duration{ms}, 7)
			m.Trips[(m.Peer+from-4)%5] = farthest
			m.Echo += 30_000
		}
	}
	w.run(10 * time.Second)
	w.check(t, Everyone(5), 100)
}

func TestASoundingSurvivesItsEncoding(t *testing.T) {
	g, _ := testGroup(3, 3, 64)
	sent := Sounding{Stamp: 1 << 51, Echo: 7, Survey: Survey{From: 9, Write: 4 * ms, Trips: []time.Duration{0, 80 * ms, farthest}}}
	r := codec.NewReader(sent.Append(nil))
	if got := g.ReadSounding(r); r.Close() != nil || got.Stamp != sent.Stamp || got.Echo != sent.Echo || got.From != sent.From || !got.sameFigures(sent.Survey) {
		t.Errorf("got %+v", got)
	}
	sent.Trips[1] = farthest + ms
	r = codec.NewReader(sent.Append(nil))
	if g.ReadSounding(r); r.Close() == nil {
		t.Error("a round trip beyond the cap was read")
	}
}
