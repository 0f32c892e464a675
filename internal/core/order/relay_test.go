package order

import (
	"slices"
	"testing"
	"time"
)

func TestALeaseMovesOnWhenItsRelayFails(t *testing.T) {
	dead := -1
	w := newWorld(7, 5, 0, func(from, to int) time.Duration {
		if from == 0 && to == 1 || from == dead {
			return -1
		}
		return 10 * time.Millisecond
	})
	w.run(500 * time.Millisecond)
	n := w.nodes[1]
	if r := n.relays.routes[0]; r.until <= n.top || n.CutOff() != Everyone(2) || w.nodes[4].CutOff() != Set(0).With(1) {
		t.Fatalf("at round %d the lease runs until %d; cut off: %07b, and to others %07b", n.top, r.until, n.CutOff(), w.nodes[4].CutOff())
	}
	via := func() int { return slices.Index(n.relays.routes[0].taken, slices.Max(n.relays.routes[0].taken)) }
	dead = via()
	before := n.next
	w.run(200 * time.Millisecond)
	if r := n.relays.routes[0]; via() == dead || r.until <= n.top {
		t.Errorf("at round %d the lease is with signer %d, until %d", n.top, via(), r.until)
	}
	w.check(t, Set(0).With(1), before+4)
}

func TestABusySignerPutsOffAskingButNotForEver(t *testing.T) {
	g, keys := testGroup(7, 5, 256)
	for backlog, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Hour: maxBacklog} {
		o := New(g, 0, keys[0], Genesis())
		o.SetBacklog(backlog)
		o.Add(start, 6, &Block{Ref: at(2, 6), Parents: []Ref{at(1, 1)}})
		early, due := o.Missing(start)
		fetches, _ := o.Missing(due)
		if len(early) != 0 || len(fetches) != 1 || due.Sub(start) != want+fetchDelay {
			t.Errorf("with a backlog of %v: %v at once, and %v after %v", backlog, early, fetches, due.Sub(start))
		}
	}
}

func TestALeaseIsShortAndPassesOnOneBlockARound(t *testing.T) {
	g, keys := testGroup(7, 5, 256)
	o := New(g, 0, keys[0], Genesis())
	o.Grant(Lease{Peer: 5, Author: 6, Until: MaxRound})
	for round := uint64(1); round < 200; round++ {
		for twin := range byte(3) {
			o.Add(start, 6, &Block{Ref: Ref{Round: round, Author: 6, Hash: [32]byte{twin}}, Parents: []Ref{at(1, 1)}})
		}
	}
	o.Grant(Lease{Peer: 4, Author: 4})
	if relays := o.Relays(); len(relays) != 2*leaseRounds || o.CutOff() != Set(0).With(4) {
		t.Errorf("%d blocks are passed on; cut off: %07b", len(relays), o.CutOff())
	}
}

func TestOnlySmallTwinsArePassedOn(t *testing.T) {
	for size, want := range map[int]int{0: 5, maxPassed: 0} {
		s := newStranding(10)
		n := s.honest[0]
		s.show(s.honest[:1], s.seal(8, size), s.seal(8, size, n.peek(6).vertices[0].Ref))
		for _, peer := range s.honest[1:] {
			n.Add(s.now, peer.self, peer.peek(10).holders[peer.self].Block)
		}
		n.Propose(s.now, nil, nil, nil, false)
		if passed := len(n.Relays()); passed != want {
			t.Errorf("a block of %d more bytes is passed to %d peers", size, passed)
		}
	}
}

func TestASignerThatMakesNoBlocksYetTakesNoLease(t *testing.T) {
	w := newWorld(7, 5, 0, func(from, to int) time.Duration {
		if to == 1 {
			return -1
		}
		return 10 * time.Millisecond
	})
	w.run(200 * time.Millisecond)
	n, peer := w.nodes[1], w.nodes[2]
	for _, b := range peer.Since(1, 1<<20) {
		if b.Round == peer.top && b.Author == 0 {
			continue
		}
		n.Add(w.now, 2, b)
	}
	n.Add(w.now, 2, &Block{Ref: at(peer.top+1, 3), Parents: []Ref{peer.peek(peer.top).holders[0].Ref}})
	n.Add(w.now.Add(overdue), 2, peer.peek(peer.top).holders[0].Block)
	if n.top != peer.top || n.CutOff() != 0 {
		t.Errorf("at round %d of %d, cut off: %07b", n.top, peer.top, n.CutOff())
	}
}

func TestASignerThatHasOnlyReplayedItsBlocksTakesNoLease(t *testing.T) {
	w := newWorld(7, 5, 0, func(int, int) time.Duration { return 10 * time.Millisecond })
	w.run(200 * time.Millisecond)
	n, peer := New(w.group, 1, nil, Genesis()), w.nodes[2]
	missing := peer.peek(peer.top).holders[0].Block
	for _, b := range peer.Since(1, 1<<20) {
		if b.Round <= peer.top && b != missing {
			n.Restore(w.now, b)
		}
	}
	n.Add(w.now, 2, &Block{Ref: at(peer.top+1, 3), Parents: []Ref{missing.Ref}})
	n.Add(w.now.Add(overdue), 2, missing)
	if n.CutOff() != 0 {
		t.Errorf("cut off: %07b", n.CutOff())
	}
}
