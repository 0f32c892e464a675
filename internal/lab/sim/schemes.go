package sim

import (
	"slices"

	"quorate/internal/core/catchup"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// ambush keeps a liar's blocks back until the group can't go on without them.
type ambush struct {
	lurking bool
	hoard   []*order.Block // oldest first
	epochs  int            // of the group, at the last look
}

// plot starts what liars do of their own accord, for as long as the storm lasts.
func (w *world) plot() {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar != nil }) {
		longest := int(min(w.group.Charter.Depth, stormEpochs/2))
		l, patience := n.liar, min(w.rng.IntN(3*longest), longest) // mostly for as many rounds as are of use
		w.duringStorm(10, func() { l.watch(patience) })
		w.duringStorm(100, func() {
			if l.old == nil || w.oneIn(2) {
				l.old = n.disk.Clone()
			}
		})
		l.atTimes(floods, l.flood)
		l.atTimes(pesters, l.pester)
	}
}

// atTimes strikes some peers soon, and perhaps once more.
func (l *liar) atTimes(what lie, strike func(victims order.Set)) {
	w := l.w
	for _, rounds := range []int{pick(w, 1, 100), 1000} {
		w.after(w.upTo(w.rounds(rounds)), func() {
			if w.stormy && l.latest != nil && l.means(what) {
				w.logf("%v: %s", l.node, what)
				w.count("liar: " + string(what))
				strike(w.someNodes(pick(w, 1, maxNodes)) & order.Everyone(w.size).Without(l.member))
			}
		})
	}
}

// withholds takes each of the liar's own blocks, and reports whether it stays unsent.
func (l *liar) withholds(b *order.Block) bool {
	lurking := l.lurking && l.means(ambushes)
	if l.latest == nil || b.Round > l.latest.Round {
		l.latest = b
		if lurking {
			l.hoard = append(l.hoard, b)
		}
	}
	return lurking
}

// watch springs the ambush once the hoard is large, and the honest signers stand still short of a quorum.
func (l *liar) watch(patience int) {
	w := l.w
	still := l.epochs == len(w.check.epochs)
	l.epochs = len(w.check.epochs)
	if !l.lurking {
		l.lurking = w.oneIn(10)
	} else if still && len(l.hoard) > patience && w.check.atTop.Len() < w.quorum && l.means(ambushes) {
		l.spring(pick(w, l.favoured, order.Everyone(w.size)))
	}
}

// spring shows some peers every block that can still be ordered, at the largest size.
func (l *liar) spring(shown order.Set) {
	w := l.w
	hoard := l.hoard[max(len(l.hoard)-int(w.group.Charter.Depth), 0):]
	l.hoard, l.lurking = nil, false
	w.logf("%v fills %d rounds", l.node, len(hoard))
	w.count("liar: " + string(ambushes))
	shown &= order.Everyone(w.size).Without(l.member)
	for _, b := range hoard {
		for peer := range shown.All() {
			w.send(l.node, peer, l.version(b, l.favoured.Has(peer), l.largest()).Bytes)
		}
	}
}

// flood sends twins of the liar's latest block, at the largest size. Each comes after a bait: a block of
// a later round that names it, and whose other parents don't exist.
func (l *liar) flood(victims order.Set) {
	w, last := l.w, l.latest
	seal := func(round uint64, life int, parents []order.Ref, baits *place) *order.Block {
		c, p := *last.Content.(*replica.Content), *payload(last)
		c.Incarnation, c.Payload, p.Batches = c.Incarnation+uint64(life), &p, nil
		l.pad(&c, l.largest())
		b := &order.Block{Ref: order.Ref{Round: round, Author: l.member}, Parents: parents, Attested: last.Attested, Payload: c.Append(nil)}
		l.parser().Group.Seal(b, l.key())
		w.check.flood[&b.Bytes[0]] = &flooded{place: place{round, l.member}, baits: baits}
		return b
	}
	for i := range pick(w, 10, 100) {
		twin, far := seal(last.Round, 2+i, l.parents(last, 0), nil), last.Round+2+uint64(i)%w.group.Charter.Depth
		parents := make([]order.Ref, w.quorum)
		for author := range parents {
			parents[author] = order.Ref{Round: far - 1, Author: author, Hash: [32]byte{1, byte(i)}}
		}
		for _, b := range []*order.Block{seal(far, 2+i, append(parents, twin.Ref), &place{twin.Round, l.member}), twin} {
			for peer := range victims.All() {
				w.send(l.node, peer, b.Bytes)
			}
		}
	}
	if victims != 0 {
		w.after(10*w.net.hop, w.nodes[victims.After(l.member)].checkMemory)
	}
}

// pester asks one peer many questions of one kind at once.
func (l *liar) pester(victims order.Set) {
	w := l.w
	if victims == 0 {
		return
	}
	kind, peer := w.rng.IntN(7), victims.After(l.member)
	for range pick(w, 10, 300) {
		w.send(l.node, peer, replica.Encode(l.question(kind)))
	}
}

func (l *liar) question(kind int) replica.Message {
	w := l.w
	round := pick(w, 0, 1+w.rng.Uint64N(l.latest.Round), order.MaxRound)
	switch kind {
	case 0:
		madeUp := order.Ref{Round: round, Author: w.rng.IntN(w.size)}
		refs := slices.Repeat(append(slices.Clone(l.latest.Parents), madeUp), order.MaxFetch)
		return group.Fetch(refs[:order.MaxFetch])
	case 1:
		return group.FetchSince(round)
	case 2:
		id := string([]byte{byte(0x10 + w.rng.IntN(9)), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}[:1+w.rng.IntN(11)])
		return catchup.Query{
			ID: w.rng.Uint64(), Subject: catchup.Subject(w.rng.IntN(len(l.attitudes))), Epoch: round,
			Offset: pick[uint64](w, 0, 1, 1<<63, 1<<64-1), Size: pick(w, 0, 1, catchup.MaxBody), Segments: slices.Repeat([]string{id}, pick(w, 1, 1024)),
		}
	case 3:
		return catchup.Reply{ID: w.rng.Uint64N(2), Body: l.latest.Bytes}
	case 4:
		return group.Lease{Author: w.rng.IntN(w.size), Until: round}
	case 5:
		return group.Evidence(append(slices.Clone(l.latest.Parents), order.Ref{Round: round, Author: l.member}))
	}
	return group.PeerStatus{Ask: true, Incarnation: w.rng.Uint64(), Integrity: group.Intact, Yours: round, Offers: round}
}
