package sim

import (
	"cmp"
	"slices"

	"quorate/internal/bitcoin"
	"quorate/internal/catchup"
	"quorate/internal/charter"
	"quorate/internal/charter/chartertest"
	"quorate/internal/cosign"
	"quorate/internal/order"
	"quorate/internal/replica"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

// lie is one thing that liars do.
type lie string

const (
	twinBlocks    lie = "twin blocks"
	falseVotes    lie = "false vote"
	falseReports  lie = "false ledger report"
	falseMarks    lie = "false ledger mark"
	falseClocks   lie = "false clock, fee and backlog"
	oddParents    lie = "fake or sparing references"
	forgeries     lie = "forged request or approval"
	garbage       lie = "damaged or oversized message"
	selective     lie = "selective sending"
	falseStanding lie = "false standing"
	falseChunks   lie = "false catch-up answer"
	badSignatures lie = "bad signature"
	hoards        lie = "withholding as collector"
)

var lies = []lie{
	twinBlocks, falseVotes, falseReports, falseMarks, falseClocks, oddParents, forgeries,
	garbage, selective, falseStanding, falseChunks, badSignatures, hoards,
}

var thief = chartertest.Key("thief")

// liar stands between a real replica and the network, and rewrites what it sends. A liar may also run
// a second replica with the same keys. All liars of a run tell the same lies, so they back each other up.
type liar struct {
	*node
	lies     []lie
	odds     int       // it tells a lie at one chance in this many
	favoured order.Set // the peers that get one version of a block, while the rest get another
	versions map[order.Ref]*[2]*order.Block
	fakes    map[*byte]bool // what it made itself, by the first byte
}

func (w *world) chooseLiars() {
	if w.oneIn(2) {
		return
	}
	repertoire := slices.DeleteFunc(slices.Clone(lies), func(l lie) bool {
		// A mark never falls, so a false one outlasts the lying. Only a group that can do without its
		// liars gets over that.
		return !w.oneIn(3) || l == falseMarks && w.liars > w.size-w.quorum
	})
	if w.heavyLiars() {
		w.count("liar: largest blocks")
	}
	odds, copies := pick(w, 1, 1, 3, 20), w.oneIn(2)
	w.logf("liars: %q, at one chance in %d", repertoire, odds)
	for member := range w.someNodes(pick(w, w.liars, 1+w.rng.IntN(w.liars))).All() {
		faces := []*node{w.nodes[member]}
		if copies {
			w.count("liar: second copy")
			faces = append(faces, w.addNode(member, faces[0].disk.Clone()))
		}
		for _, n := range faces {
			n.liar = &liar{
				node: n, lies: repertoire, odds: odds, favoured: w.someNodes(1 + w.rng.IntN(w.size)),
				versions: map[order.Ref]*[2]*order.Block{}, fakes: map[*byte]bool{},
			}
			w.logf("%v favours %b", n, n.liar.favoured)
		}
	}
}

// heavyLiars reports whether the liars' blocks count as being of the largest size. Really sending
// those bytes would make a run a hundred times slower.
func (w *world) heavyLiars() bool { return w.Seed%4 == 2 }

// reform ends the lying. A liar with two copies keeps the disk that has got further, since the other
// would count as an old disk. Their answers are still not checked.
func (w *world) reform() {
	for _, n := range w.nodes {
		if n.liar != nil {
			n.liar.lies, n.liar.versions = nil, nil
		}
		if n.index < w.size || n.keptDown {
			continue
		}
		first, further := w.nodes[n.member], n.epoch() > w.nodes[n.member].epoch()
		n.kill()
		if n.keptDown = true; further {
			first.replaceDisk(n.disk)
			first.start()
		}
	}
}

func (n *node) epoch() uint64 {
	if n.process == nil {
		return 0
	}
	return n.process.replica.Report(n.clock()).Epoch
}

func (l *liar) tells(what lie) bool {
	if !slices.Contains(l.lies, what) || !l.w.oneIn(l.odds) {
		return false
	}
	l.w.count("liar: " + string(what))
	return true
}

func (l *liar) forged(data []byte) bool { return len(data) == 0 || l.fakes[&data[0]] }

func (l *liar) send(peer int, data []byte) {
	w := l.w
	if !l.favoured.Has(peer) && l.tells(selective) {
		return
	}
	m := w.parse(l.node, data)
	switch m := m.(type) {
	case *order.Block:
		if m.Author == l.member && l.lies != nil {
			data = l.version(m, l.favoured.Has(peer)).Bytes
		}
	case replica.Standing:
		data = replica.Encode(l.standing(m))
	case replica.Shares:
		data = replica.Encode(l.shares(m))
	case catchup.Reply:
		data = replica.Encode(l.reply(m))
	}
	if w.oneIn(10) && l.tells(garbage) {
		junk := slices.Clone(data)
		junk[w.rng.IntN(len(junk))] ^= 1 << w.rng.IntN(8)
		l.fakes[&junk[0]] = true
		w.send(l.node, peer, junk[:pick(w, len(junk), len(junk), w.rng.IntN(len(junk)))])
	}
	w.send(l.node, peer, data)
}

// version returns what one camp of peers is shown in place of b.
func (l *liar) version(b *order.Block, favoured bool) *order.Block {
	pair := l.versions[b.Ref]
	if pair == nil {
		pair = &[2]*order.Block{l.forge(b, 0)}
		if pair[1] = pair[0]; l.tells(twinBlocks) {
			pair[1] = l.forge(b, 1)
		}
		l.versions[b.Ref] = pair
		for _, forged := range pair {
			l.versions[forged.Ref] = cmp.Or(l.versions[forged.Ref], &[2]*order.Block{forged, forged})
		}
	}
	if favoured {
		return pair[1]
	}
	return pair[0]
}

func (l *liar) forge(genuine *order.Block, camp int) *order.Block {
	w := l.w
	c, p := *genuine.Content.(*replica.Content), *payload(genuine)
	c.Life, c.Payload = c.Life+uint64(camp), &p
	l.falsify(&c)
	b := &order.Block{Ref: genuine.Ref, Parents: l.parents(genuine, camp), Urgent: genuine.Urgent, Payload: c.Append(nil)}
	b.Attested = slices.Clone(genuine.Attested)
	if l.tells(falseVotes) {
		b.Attested[w.rng.IntN(len(b.Attested))]++
	}
	if w.oneIn(200) && l.tells(garbage) {
		b.Payload = make([]byte, order.MaxPayload+1)
	}
	if slices.Equal(b.Payload, genuine.Payload) && slices.Equal(b.Parents, genuine.Parents) && slices.Equal(b.Attested, genuine.Attested) {
		return genuine
	}
	w.parser.Group.Seal(b, w.group.Keys[l.member].Identity)
	l.fakes[&b.Bytes[0]] = len(p.Batches)+len(p.Approvals) > 0 // the rest is properly signed
	return b
}

// parents keeps each camp's chain of forged blocks whole, unless it means to break it.
func (l *liar) parents(b *order.Block, camp int) []order.Ref {
	w, parents := l.w, slices.Clone(b.Parents)
	for i, ref := range parents {
		if pair := l.versions[ref]; pair != nil {
			parents[i] = pair[camp].Ref
		}
	}
	if len(parents) == 0 || !l.tells(oddParents) {
		return parents
	}
	if w.oneIn(20) {
		parents[w.rng.IntN(len(parents))].Hash[0]++
		return parents
	}
	// Supporting as few blocks as it may leaves slots undecided.
	parents = slices.DeleteFunc(parents, func(ref order.Ref) bool { return ref.Round != b.Round-1 })
	for len(parents) > w.quorum {
		i := w.rng.IntN(len(parents))
		parents = slices.Delete(parents, i, i+1)
	}
	return parents
}

func (l *liar) falsify(c *replica.Content) {
	w, p := l.w, c.Payload
	if l.tells(falseVotes) {
		p.Vote.Epoch += pick[uint64](w, 0, 0, 1, 1<<40)
		p.Vote.Hash[0]++
	}
	if l.tells(falseClocks) {
		p.Clock, p.FeeRate = pick(w, 0, -1, 1<<62, p.Clock+1e9), pick(w, 0, bitcoin.MaxAmount)
		c.Backlog = pick(w, 0, cosign.MaxClaim)
	}
	if l.tells(falseMarks) {
		c.Mark = pick(w, 0, c.Mark+1, 1<<60)
	}
	if l.tells(falseReports) {
		position := uint64(len(w.ledger.feed)) + pick[uint64](w, 0, 1, 1, 2)
		p.Submitted = []treasury.Span{{To: pick[uint64](w, 1000, 1<<63)}}
		p.Reports = []treasury.Report{{Position: position, Deposits: []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{Index: uint32(position)}, Amount: 1e9}}}}
		if position%2 == 0 {
			p.Reports[0].Confirmed = []treasury.Span{{To: 1000}}
		}
	}
	if w.oneIn(8) && l.tells(forgeries) {
		l.steal(p)
	}
}

// steal adds a request that no requester made, an old batch, or the liars' own approval of a thief.
func (l *liar) steal(p *treasury.Payload) {
	w := l.w
	b := w.signBatch(thief, []*version{{withdrawal: &withdrawal{id: "loot"}, script: addressOf("thief"), amount: 5000}})
	switch w.rng.IntN(4) {
	case 0:
		b.Key = [32]byte(w.group.Charter.Policy.Requesters[0].Key)
	case 1:
		b = pick(w, append([]*request.Batch{b}, w.clients.batches...)...)
	case 2:
		policy := w.group.Charter.Policy
		policy.Requesters = []charter.Requester{{Name: "thief", Key: b.Key[:]}}
		a := w.approve(l.member, charter.Change{Action: charter.SetPolicy, Version: w.rules().Version, Policy: &policy})
		a.Member = pick(w, l.member, l.member, w.rng.IntN(w.size))
		p.Approvals = []*charter.Approval{a, a}
	}
	p.Batches = append(slices.Clip(p.Batches), b)
}

func (l *liar) standing(s replica.Standing) replica.Standing {
	if w := l.w; l.tells(falseStanding) {
		far := s.Frontier.Top + pick[uint64](w, 1, 3, 100, 1<<40)
		s.Witness, s.Yours = pick(w, replica.Intact, replica.Intact, replica.Provisional, replica.NoWitness), pick(w, 0, far)
		s.Frontier = pick(w, order.Frontier{}, order.Frontier{Next: far, Top: far}, s.Frontier)
		s.Offers = pick(w, s.Offers, 0, far)
	}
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

func (l *liar) reply(p catchup.Reply) catchup.Reply {
	if w := l.w; len(p.Body) > 0 && l.tells(falseChunks) {
		p.Body = slices.Clone(p.Body)
		p.Body[w.rng.IntN(len(p.Body))] += pick[byte](w, 1, 1, 0)
		p.Body = p.Body[:pick(w, len(p.Body), len(p.Body), 0, w.rng.IntN(len(p.Body)))]
	}
	return p
}
