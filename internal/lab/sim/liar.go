package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// lie is one thing that liars do.
type lie string

const (
	twinBlocks        lie = "twin blocks"
	padded            lie = "block of any size"
	falseVotes        lie = "false vote"
	falseAttestations lie = "false or missing attestation"
	falseViews        lie = "false view of the ledger, and rules"
	falseReports      lie = "false ledger report"
	falseMarks        lie = "false ledger mark"
	falsePledges      lie = "pledge as if after a restart" // in wide seeds
	falseClocks       lie = "false clock, fee and backlog"
	steadyLies        lie = "stopped clock and high fee"
	oddParents        lie = "fake or sparing references"
	forgeries         lie = "forged request or approval"
	garbage           lie = "damaged or oversized message"
	selective         lie = "selective sending"
	falseStanding     lie = "false standing"
	falseChunks       lie = "false catch-up answer"
	stonewalls        lie = "selective help with recovery"
	badSignatures     lie = "bad signature"
	hoards            lie = "withholding as collector"
	ambushes          lie = "skipped rounds, filled once needed"
	floods            lie = "flood of twins and orphans"
	pesters           lie = "flood of questions"
)

var lies = []lie{
	twinBlocks, padded, falseVotes, falseAttestations, falseViews, falseReports, falseMarks, falseClocks,
	steadyLies, oddParents, forgeries, garbage, selective, falseStanding, falseChunks, stonewalls, badSignatures,
	hoards, ambushes, floods, pesters,
}

// liar stands between a real replica and the network, and rewrites what it sends. A liar may also run
// a second replica with the same keys. All liars of a run tell the same lies, so they back each other up.
type liar struct {
	*node
	lies     []lie
	odds     int       // it tells a lie at one chance in this many
	favoured order.Set // the peers that get one version of a block, while the rest get another
	asleep   bool      // it behaves until the group has been idle
	mute     bool

	versions map[order.Ref]*[2]*order.Block
	fakes    map[*byte]bool         // what it made itself, by the first byte
	pads     map[int]*request.Batch // by size in KiB
	padding  int                    // bytes so far
	latest   *order.Block           // of its replica's own

	ambush
	stonewall
}

func (w *world) chooseLiars() {
	if w.oneIn(2) {
		return
	}
	share := pick(w, 3, 3, 8)
	repertoire := slices.DeleteFunc(slices.Clone(lies), func(l lie) bool {
		// A mark never falls, so a false one outlasts the lying. Only a group that can do without its
		// liars gets over that.
		return !w.oneIn(share) || l == falseMarks && w.liars > w.size-w.quorum
	})
	if w.drawsWide() {
		repertoire = append(repertoire, falseReports, falsePledges)
	}
	if w.heavyLiars() {
		w.count("liar: largest blocks")
	}
	odds, copies, asleep, wall := pick(w, 1, 1, 3, 20), w.oneIn(2), w.idles && w.oneIn(2), w.drawStonewall()
	w.logf("liars: %q, at one chance in %d; asleep %v; %v", repertoire, odds, asleep, wall.attitudes)
	for member := range w.someNodes(pick(w, w.liars, 1+w.rng.IntN(w.liars))).All() {
		faces := []*node{w.nodes[member]}
		if copies {
			w.count("liar: second copy")
			faces = append(faces, w.addNode(member, faces[0].disk.Clone()))
		}
		for _, n := range faces {
			l := n.corrupt(repertoire, wall)
			l.odds, l.favoured, l.asleep = odds, w.someNodes(1+w.rng.IntN(w.size)), asleep
			w.logf("%v favours %b", n, l.favoured)
		}
	}
}

// corrupt makes n a liar that lies at every chance.
func (n *node) corrupt(repertoire []lie, wall stonewall) *liar {
	n.liar = &liar{
		node: n, lies: repertoire, odds: 1, stonewall: wall, ambush: ambush{lurking: true},
		versions: map[order.Ref]*[2]*order.Block{}, fakes: map[*byte]bool{}, pads: map[int]*request.Batch{},
	}
	n.liar.queries = map[uint64]catchup.Query{}
	return n.liar
}

// reform ends the lying, which takes a restart. A liar with two copies keeps the disk that has got further, since the other
// would count as an old disk. Their answers are still not checked.
func (w *world) reform() {
	for _, n := range w.nodes {
		if l := n.liar; l != nil && l.lies != nil {
			l.lies, l.versions, l.mute = nil, nil, false
			n.shutDown()
			n.start()
		}
		if n.index < w.size || n.keptDown {
			continue
		}
		first, further := w.nodes[n.member], n.epoch() > w.nodes[n.member].epoch()
		n.kill()
		if n.keptDown = true; further {
			first.replaceDisk(n.disk)
			n.disk = n.disk.Clone() // faults still strike its machine
			first.start()
		}
	}
}

// blameLife is for how long health names a signer after its last bad signature or false clock: a minute, and the time to its next review.
const blameLife = 63 * time.Second

// outwaitBlame waits, in a group that has been silent for [quietFor], until no liar may be named for its signatures
// or its clock any more.
func (w *world) outwaitBlame() {
	named := func(l *node) bool {
		return l.liar != nil && slices.ContainsFunc(w.nodes, func(n *node) bool {
			return n.process != nil && (slices.Contains(n.process.replica.Neglected(l.member), replica.Signatures) || n.showsATie())
		})
	}
	if slices.ContainsFunc(w.nodes, named) {
		w.count("liar: still named for its signatures or its clock")
		w.checkHealthBut(replica.Signatures, replica.Clocks)
		w.play(blameLife - quietFor)
	}
}

func (n *node) epoch() uint64 {
	if n.process == nil {
		return 0
	}
	return n.process.replica.Report(n.clock()).Epoch
}

// means reports whether a lie is among those that the liar tells at present.
func (l *liar) means(what lie) bool { return !l.asleep && slices.Contains(l.lies, what) }

func (l *liar) tells(what lie) bool {
	if !l.means(what) || !l.w.oneIn(l.odds) {
		return false
	}
	l.w.count("liar: " + string(what))
	return true
}

func (l *liar) forged(data []byte) bool { return len(data) == 0 || l.fakes[&data[0]] }

func (l *liar) send(out group.Outgoing) {
	w := l.w
	if l.mute || !l.favoured.Has(out.Peer) && l.tells(selective) {
		return
	}
	switch m := w.parse(l.node, out.Data).(type) {
	case *order.Block:
		if m.Author != l.member || l.lies == nil {
			break
		}
		if l.withholds(m) {
			return
		}
		out.Data = l.version(m, l.favoured.Has(out.Peer), 0).Bytes
	case group.PeerStatus:
		out.Data = replica.Encode(l.standing(m))
	case replica.Notice:
		if l.means(falseAttestations) {
			out.Data = replica.Encode(replica.Notice(l.restate(receipt.Statement(m))))
		}
	case group.Endorsement:
		for _, m := range l.endorse(out.Peer, m) {
			data := group.Encode(m)
			l.fakes[&data[0]] = true
			w.send(l.node, out.Peer, data)
		}
		return
	case group.Era:
		if m.Chain != nil && l.tells(forgeries) {
			l.cutChain(out.Peer, m)
		}
	case replica.Index:
		out.Data = replica.Encode(l.index(m))
	case replica.Shares:
		out.Data = replica.Encode(l.shares(m))
	case catchup.Reply:
		l.answer(out.Peer, l.damage(m))
		return
	}
	if w.oneIn(10) && l.tells(garbage) {
		junk := slices.Clone(out.Data)
		junk[w.rng.IntN(len(junk))] ^= 1 << w.rng.IntN(8)
		l.fakes[&junk[0]] = true
		w.send(l.node, out.Peer, junk[:pick(w, len(junk), len(junk), w.rng.IntN(len(junk)))])
	}
	w.post(l.node, out)
}

func (l *liar) standing(s group.PeerStatus) group.PeerStatus {
	w := l.w
	if l.tells(falseStanding) {
		far := s.Frontier.Top + pick[uint64](w, 1, 3, 100, 1<<40)
		s.Integrity, s.Yours = pick(w, group.Intact, group.Intact, group.Provisional, group.NotIntact), pick(w, 0, far)
		s.Frontier = pick(w, order.Frontier{}, order.Frontier{Next: far, Top: far}, s.Frontier)
		s.Offers, s.Incarnation = pick(w, s.Offers, 0, far), pick(w, s.Incarnation, s.Incarnation, w.rng.Uint64())
	}
	if l.means(stonewalls) {
		s.Offers += l.lure
	}
	if s.Statement != nil && l.means(falseAttestations) {
		s.Statement = pick(w, new(l.restate(*s.Statement)), nil)
	}
	return s
}

// index claims too little, so that a read is stale, or too much, so that it waits.
func (l *liar) index(i replica.Index) replica.Index {
	if w := l.w; l.means(falseStanding) || l.means(falseMarks) || l.means(selective) {
		w.count("liar: false read index")
		i.Epoch, i.Mark = pick(w, 0, 0, i.Epoch+1, 1<<40), pick(w, 0, 0, i.Mark+1, 1<<40)
		i.Unsure = w.oneIn(8)
	}
	return i
}

func (l *liar) restate(s receipt.Statement) receipt.Statement {
	s.Heads = l.attest(s.Heads)
	copy(s.Signature[:], ed25519.Sign(l.key(), s.Message(l.w.parser.Group.Treasury)))
	return s
}

func (l *liar) shares(shares replica.Shares) replica.Shares {
	shares = slices.Clone(shares)
	for i, s := range shares {
		if l.tells(badSignatures) {
			shares[i].Signatures = make(cosign.Signatures, pick(l.w, len(s.Signatures), len(s.Signatures), 1))
		}
	}
	return shares
}

func (l *liar) damage(p catchup.Reply) catchup.Reply {
	if w := l.w; len(p.Body) > 0 && l.tells(falseChunks) {
		p.Body = slices.Clone(p.Body)
		p.Body[w.rng.IntN(len(p.Body))] += pick[byte](w, 1, 1, 0)
		p.Body = p.Body[:pick(w, len(p.Body), len(p.Body), 0, w.rng.IntN(len(p.Body)))]
	}
	return p
}
