package sim

import (
	"slices"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/server/peer"
)

// maxNodes is the largest group, and a second copy of each of its liars.
const maxNodes = 13

// network joins nodes, not members, so a partition can put a liar's two copies on different sides.
type network struct {
	hop    time.Duration // a typical one-way delay; the pace of a scenario scales with it
	jitter int           // the most that a delay grows, in percent
	links  [maxNodes][maxNodes]link
	lossy  int // percent of messages that are lost; as many are repeated, and as many held back

	bandwidth int // of each host, in bytes a second each way; zero for no limit
	hosts     [maxNodes]host

	// script, if set, may rewrite or (with nil) drop a message.
	script func(from *node, member int, m replica.Message) replica.Message

	parsed map[wire]replica.Message // a broadcast is parsed once
}

// wire identifies a message's bytes.
type wire struct {
	first *byte
	size  int
	era   era // of its sender
}

// link is one direction between two nodes.
type link struct {
	delay, extra time.Duration
	cuts         int              // the faults that have it cut
	busyUntil    [2]time.Duration // by lane: keeps its messages in order
}

// host is what all the links of one node share. Each direction is busy until some time.
type host struct{ sending, receiving time.Duration }

// occupy takes bandwidth for a message at both ends, and returns when the message has passed them.
func (net *network) occupy(now time.Duration, from, to *node, size int) time.Duration {
	if net.bandwidth == 0 {
		return now
	}
	takes := time.Duration(size) * time.Second / time.Duration(net.bandwidth)
	up, down := &net.hosts[from.index].sending, &net.hosts[to.index].receiving
	*up, *down = max(*up, now)+takes, max(*down, now)+takes
	return max(*up, *down)
}

// longest returns the most that a message takes on a link without faults.
func (net *network) longest(l *link) time.Duration {
	return l.delay * time.Duration(100+net.jitter) / 100
}

// clear reports whether a link has no fault, and holds nothing back from one.
func (w *world) clear(from, to *node) bool {
	l := &w.net.links[from.index][to.index]
	return l.cuts == 0 && l.extra == 0 && slices.Max(l.busyUntil[:]) <= w.now+w.net.longest(l)
}

func (w *world) drawNetwork() {
	net := &w.net
	net.hop, net.jitter = w.between(500*time.Microsecond, 40*time.Millisecond), pick(w, 0, 20, 200)
	layout := pick(w, "even", "uneven", "regions", "ring")
	w.count("network: " + layout)
	for from := range maxNodes {
		for to := range maxNodes {
			delay := net.hop
			switch apart := (from - to + 2*maxNodes*w.size) % w.size; {
			case layout == "uneven":
				delay = w.between(net.hop/8, 3*net.hop)
			case layout == "regions" && from%3 == to%3:
				delay /= 40
			case layout == "ring" && 2*min(apart, w.size-apart) < w.quorum+1-w.quorum%2:
				// Each signer has a quorum nearby, and no two have the same one.
				delay /= 4
			}
			net.links[from][to].delay = delay
		}
	}
}

// send carries data on the live lane.
func (w *world) send(from *node, member int, data []byte) {
	w.post(from, group.Outgoing{Peer: member, Data: data})
}

// post carries a message to every running copy of a member, and returns it as it was sent.
func (w *world) post(from *node, out group.Outgoing) replica.Message {
	w.digest(out.Data)
	lane := peer.Live
	if out.Bulk {
		lane = peer.Bulk
	}
	if len(out.Data) > lane.MaxMessage() {
		w.fail("bounds: %v sends a message of %d bytes, which its link can't carry", from, len(out.Data))
	}
	w.postToCutters(from, out.Peer, out.Data)
	sent := w.parse(from, out.Data)
	from.checkBacked(out.Peer, sent)
	m := sent
	if m != nil && w.net.script != nil {
		m = w.net.script(from, out.Peer, m)
	}
	for _, to := range w.nodes {
		if m == nil || to.member != out.Peer || to.process == nil || !linked(from, to) {
			continue
		}
		read := m
		if to.era != from.era {
			read = w.across(from, to, m)
		}
		if read != nil {
			w.transmit(from, to, read, lane, len(out.Data)+w.scaled(queueOverhead))
		}
	}
	return sent
}

// parse returns nil for what a link would refuse. Checking signatures is most of a run's cost, so
// only a sample of an honest signer's are checked.
func (w *world) parse(from *node, data []byte) replica.Message {
	if len(data) == 0 {
		return nil
	}
	m, known := w.net.parsed[wire{&data[0], len(data), from.era}]
	if known {
		return m
	}
	parse := from.parser().Decode
	if from.liar != nil && from.liar.forged(data) || w.oneIn(50) {
		parse = from.parser().Parse
	}
	m, err := parse(data)
	if err != nil && from.liar == nil {
		w.fail("%v sent a message that its peers refuse: %v", from, err)
	} else if err != nil {
		w.count("liar: message refused")
	}
	if b, ok := m.(*order.Block); ok {
		w.weigh(b)
	}
	if w.net.parsed == nil || len(w.net.parsed) == 1024 {
		w.net.parsed = map[wire]replica.Message{}
	}
	w.net.parsed[wire{&data[0], len(data), from.era}] = m
	return m
}

// transmit drops what a real signer's queue has no room for. A liar needs no queue.
func (w *world) transmit(from, to *node, m replica.Message, lane peer.Lane, size int) {
	l, p := &w.net.links[from.index][to.index], to.process
	unlucky := func() bool { return w.net.lossy > 0 && w.rng.IntN(100) < w.net.lossy }
	if l.cuts > 0 || unlucky() {
		return
	}
	queued := &p.queued[from.index][lane]
	if from.liar == nil && *queued+size > w.scaled(laneQueues[lane]) {
		w.count("network: queue full")
		return
	}
	w.vigil.credit(from, to, m)
	left := w.net.occupy(w.now, from, to, size)
	l.busyUntil[lane] = max(l.busyUntil[lane], left+l.delay+l.extra+w.upTo(w.net.longest(l)-l.delay))
	carry := func(delay time.Duration) {
		*queued += size
		p.after(delay, func(now time.Time) {
			*queued -= size
			if _, block := m.(*order.Block); !block || !p.replica.FarBehind() { // as a real signer does
				p.replica.Receive(now, from.member, to.perceive(m))
			}
		})
	}
	delay := l.busyUntil[lane] - w.now
	if unlucky() {
		carry(delay + w.between(w.net.hop, 3*time.Second))
	}
	if unlucky() {
		delay += w.between(w.net.hop, time.Second)
	}
	carry(delay)
}

// connect tells two running nodes that their link is up.
func (w *world) connect(a, b *node) {
	if a.member == b.member || a.process == nil || b.process == nil || !linked(a, b) {
		return
	}
	for _, end := range [][2]*node{{a, b}, {b, a}} {
		p, l := end[0].process, w.net.links[end[1].index][end[0].index]
		if l.cuts == 0 {
			p.after(l.delay, func(now time.Time) { p.replica.Connected(now, end[1].member) })
		}
	}
}

// cut severs the links for which severed is true, and returns the repair. Half the time the
// signers are not told of it, as when a full queue drops messages.
func (w *world) cut(severed func(from, to int) bool) (repair func()) {
	var links [][2]*node
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			if severed(from.index, to.index) {
				w.net.links[from.index][to.index].cuts++
				links = append(links, [2]*node{from, to})
			}
		}
	}
	return func() {
		for _, l := range links {
			w.net.links[l[0].index][l[1].index].cuts--
		}
		if w.oneIn(2) {
			for _, l := range links {
				w.connect(l[0], l[1])
			}
		}
	}
}

// someNodes draws a set of k of the nodes' indexes.
func (w *world) someNodes(k int) order.Set {
	var s order.Set
	for _, i := range w.rng.Perm(len(w.nodes))[:min(k, len(w.nodes))] {
		s = s.With(i)
	}
	return s
}

// nodesWhere lists the nodes that keep is true for.
func (w *world) nodesWhere(keep func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !keep(n) })
}
