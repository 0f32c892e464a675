package order

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var start = time.Unix(1_800_000_000, 0)

func testGroup(size, quorum int, depth uint64) (*Group, []ed25519.PrivateKey) {
	g := &Group{ID: [32]byte{1}, Quorum: quorum, Depth: depth}
	var keys []ed25519.PrivateKey
	for i := range size {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", i))
		keys, g.Keys = append(keys, key), append(g.Keys, key.Public().(ed25519.PublicKey))
	}
	return g, keys
}

// world runs orderers over a network with the given one-way delays. Nodes beyond the group's size
// are second copies of its first signers, so those sign twins.
type world struct {
	group   *Group
	nodes   []*node
	delay   func(from, to int) time.Duration // negative: lost
	now     time.Time
	flying  []delivery
	falsify func(from int, m *Sounding) // may be nil
}

type node struct {
	*Orderer
	ordered []Ref
	made    []timed
	decided map[Ref]time.Time
	decoded int // what its blocks are said to take in memory
}

type timed struct {
	Ref
	at time.Time
}

type delivery struct {
	at       time.Time
	from, to int
	block    *Block
	fetch    []Ref
	lease    *Lease
	sounding *Sounding
}

func newWorld(size, quorum, copies int, delay func(from, to int) time.Duration) *world {
	g, keys := testGroup(size, quorum, 64)
	w := &world{group: g, delay: delay, now: start}
	for i := range size + copies {
		o := New(g, i%size, keys[i%size], Genesis())
		o.SetPace(4 * time.Millisecond)
		w.nodes = append(w.nodes, &node{Orderer: o})
	}
	return w
}

func (w *world) send(d delivery) {
	for i, n := range w.nodes {
		if delay := w.delay(d.from, i); n.self == d.to && delay >= 0 {
			copied := d
			copied.at, copied.to = w.now.Add(delay), i
			w.flying = append(w.flying, copied)
		}
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(time.Millisecond) {
		flying := w.flying
		w.flying = nil
		for _, d := range flying {
			if d.at.After(w.now) {
				w.flying = append(w.flying, d)
			} else {
				w.deliver(d)
			}
		}
		for i := range w.nodes {
			w.step(i)
		}
	}
}

func (w *world) deliver(d delivery) {
	n, sender := w.nodes[d.to], w.nodes[d.from].self
	if d.block != nil {
		n.Add(w.now, sender, d.block)
	}
	if d.lease != nil {
		n.Grant(Lease{Peer: sender, Author: d.lease.Author, Until: d.lease.Until})
	}
	if d.sounding != nil {
		m := *d.sounding
		m.Peer = sender
		n.Hear(w.now, m)
	}
	for _, ref := range d.fetch {
		if b := n.Block(ref); b != nil {
			w.send(delivery{from: d.to, to: sender, block: b})
		}
	}
}

func (n *node) decide(now time.Time) {
	if n.decided == nil {
		n.decided = map[Ref]time.Time{}
	}
	for e, ok := n.Decide(now); ok; e, ok = n.Decide(now) {
		for _, b := range e.Blocks {
			n.ordered, n.decided[b.Ref] = append(n.ordered, b.Ref), now
		}
	}
}

func (w *world) step(i int) {
	n := w.nodes[i]
	n.decide(w.now)
	if due, ok := n.Due(w.now); ok && !due.After(w.now) {
		b := n.Propose(w.now, nil, []byte{byte(i)}, nil, true)
		b.Decoded = n.decoded
		for peer := range Everyone(w.group.size()).Without(n.self).All() {
			w.send(delivery{from: i, to: peer, block: b})
		}
		for _, m := range n.Soundings(w.now) {
			if w.falsify != nil {
				w.falsify(i, &m)
			}
			w.send(delivery{from: i, to: m.Peer, sounding: &m})
		}
		n.made = append(n.made, timed{b.Ref, w.now})
	}
	fetches, _ := n.Missing(w.now)
	for _, l := range n.Leases() {
		w.send(delivery{from: i, to: l.Peer, lease: &l})
	}
	for _, f := range fetches {
		w.send(delivery{from: i, to: f.Peer, fetch: f.Refs})
	}
	for _, relay := range n.Relays() {
		w.send(delivery{from: i, to: relay.Peer, block: relay.Block})
	}
}

// check fails unless all orders are prefixes of one another, with one block in each place, and the
// given nodes got through at least epochs.
func (w *world) check(t *testing.T, live Set, epochs uint64) {
	t.Helper()
	longest := slices.MaxFunc(w.nodes, func(a, b *node) int { return cmp.Compare(len(a.ordered), len(b.ordered)) }).ordered
	for i, n := range w.nodes {
		if !slices.Equal(n.ordered, longest[:len(n.ordered)]) {
			t.Fatalf("node %d has another order", i)
		}
		if live.Has(i) && n.Next() <= epochs {
			t.Errorf("node %d decided %d epochs, want %d", i, n.Next()-1, epochs)
		}
	}
	places := map[Ref]bool{}
	for _, ref := range longest {
		place := Ref{Round: ref.Round, Author: ref.Author}
		if places[place] {
			t.Fatalf("two blocks of signer %d in round %d are ordered", ref.Author, ref.Round)
		}
		places[place] = true
	}
}

func TestOrdersOnHardNetworks(t *testing.T) {
	ring := func(near, far time.Duration) func(int, int) time.Duration {
		return func(from, to int) time.Duration {
			if hops := (from - to + 7) % 7; hops == 3 || hops == 4 {
				return far
			}
			return near
		}
	}
	when := func(bad func(from, to int) bool, d time.Duration) func(int, int) time.Duration {
		return func(from, to int) time.Duration {
			if bad(from, to) {
				return d
			}
			return ms
		}
	}
	for name, c := range map[string]struct {
		delay  func(from, to int) time.Duration
		live   Set
		epochs uint64 // in two simulated seconds
	}{
		"even":       {ring(ms, ms), Everyone(7), 450},
		"two dead":   {when(func(from, _ int) bool { return from >= 5 }, -1), Everyone(5), 450},
		"two slow":   {when(func(from, _ int) bool { return from >= 5 }, 200*ms), Everyone(7), 450},
		"links cut":  {when(func(from, to int) bool { return from >= 5 && to < 2 || to >= 5 && from < 2 }, -1), Everyone(7), 150},
		"ring":       {ring(10*ms, 40*ms), Everyone(7), 40},
		"steep ring": {ring(ms, 100*ms), Everyone(7), 15},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(7, 5, 0, c.delay)
			w.run(2 * time.Second)
			w.check(t, c.live, c.epochs)
		})
	}
}

func TestFourOfSevenOrderNothing(t *testing.T) {
	w := newWorld(7, 5, 0, func(from, to int) time.Duration {
		if (from < 4) != (to < 4) {
			return -1
		}
		return time.Millisecond
	})
	w.run(time.Second)
	for i, n := range w.nodes {
		if len(n.ordered) > 0 {
			t.Errorf("node %d ordered %d blocks without a quorum", i, len(n.ordered))
		}
	}
}

func TestTwinsNeitherSplitNorStop(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(7, 5, 2, func(int, int) time.Duration { return time.Duration(rng.ExpFloat64() * 6e6) })
		w.run(time.Second)
		w.check(t, Everyone(7)&^Everyone(2), 15)
		if _, ok := w.nodes[4].Twins(0); !ok {
			t.Errorf("seed %d: no evidence against signer 0", seed)
		}
	}
}

func TestAnchorsRotateAtEverySize(t *testing.T) {
	for size := 2; size <= 20; size++ {
		g, keys := testGroup(size, size, 8)
		o := New(g, 0, keys[0], Genesis())
		var first Set
		for i := range uint64(size) {
			first = first.With(o.committer.slotAuthor(5+3*i, 0))
		}
		if first != Everyone(size) {
			t.Errorf("with %d signers, a chain of anchors visits only %b", size, first)
		}
	}
}
