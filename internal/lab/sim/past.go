package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/past/cut"
	"quorate/internal/past/plan"
)

// past writes the folders that an old release would leave if it were killed under load. It makes the blocks of that
// release in lockstep, and has a signer of the cut store and plan them on each disk.
//
// An observer gets every block at once. Whatever that decides is acknowledged and paid, which is as early as any
// release could. So the ledger often holds payments that no single folder can derive.
type past struct {
	w        *world
	speaks   int
	odds     int          // one block in this many holds a request
	signers  []*oldSigner // those that are still running
	observer *oldSigner
	rounds   [][]*order.Block        // from round 0, which has none
	numbers  map[bitcoin.TxID]uint64 // of the templates that were paid
}

type oldSigner struct {
	*cut.Signer
	n     *node
	whole int // it has been given all rounds before this one
}

// foundPast founds the group under an old plan. Its nodes stay down until they are upgraded.
func (w *world) foundPast(coins plan.Coins) *past {
	genesis := w.newDisk()
	must(cut.Found(genesis.Disk, w.group.Charter, coins, nil))
	must(genesis.Facts.Put(store.Changes{factOld: {1}}))
	p := &past{w: w, odds: 2 * w.size, speaks: w.group.Charter.PlanVersion, rounds: make([][]*order.Block, 1), numbers: map[bitcoin.TxID]uint64{}}
	p.observer = p.open(0, genesis.Clone())
	for member := range w.size {
		s := p.open(member, genesis.Clone())
		w.nodes, p.signers = append(w.nodes, s.n), append(p.signers, s)
	}
	return p
}

// live runs the old group for a while, and kills it in the midst of a round.
func (p *past) live() {
	w := p.w
	last := pick(w, 0, 3, 30, 30, 120, 120)
	for round := 1; round <= last; round++ {
		if round == 15 {
			p.speaks = pick(w, p.speaks, p.speaks+w.rng.IntN(plan.Version+1-p.speaks))
			p.loseSigners()
		}
		authors := len(p.signers)
		if round == last {
			authors = w.rng.IntN(authors + 1)
		}
		p.playRound(authors)
	}
	p.stop()
}

func (p *past) open(member int, disk *memstore.Disk) *oldSigner {
	n := &node{w: p.w, index: member, member: member, disk: disk, keptDown: true, tenant: p.w.firstTenant(member)}
	cfg := n.cutConfig(0, true)
	cfg.Word = "" // no old release stores it
	s, err := cut.Open(n.clock(), cfg, disk.Disk)
	must(err)
	return &oldSigner{Signer: s, n: n}
}

// loseSigners stops some for good, so that they end far behind. The second of them loses its disk too.
func (p *past) loseSigners() {
	w := p.w
	for i := range pick(w, 0, min(1, w.size-w.quorum), min(2, w.size-w.quorum)) {
		gone := w.rng.IntN(len(p.signers))
		if n := p.signers[gone].n; i == 0 {
			w.count("cut: laggard")
		} else {
			w.count("cut: empty disk")
			n.wipe()
		}
		p.signers = slices.Delete(p.signers, gone, gone+1)
	}
}

func (p *past) playRound(authors int) {
	w, blocks := p.w, []*order.Block(nil)
	for _, i := range slices.Sorted(slices.Values(w.rng.Perm(len(p.signers))[:authors])) {
		blocks = append(blocks, p.propose(p.signers[i]))
	}
	p.rounds = append(p.rounds, blocks)
	p.observer.take(blocks...)
	p.act()
	w.play(w.rounds(1))
}

// take has a signer store blocks, and plan what they decide.
func (s *oldSigner) take(blocks ...*order.Block) {
	for _, b := range blocks {
		m, err := s.n.w.upgrade.parser.Decode(b.Bytes)
		must(err)
		s.Receive(s.n.clock(), b.Author, m)
	}
	for again := true; again; {
		out, err := s.Advance(s.n.clock())
		must(err)
		for _, sync := range out.Sync {
			s.Synced(s.n.clock(), sync, sync.Run())
		}
		again = len(out.Sync) > 0
	}
}

// propose makes a signer's next block, on a quorum or more of the last round.
func (p *past) propose(s *oldSigner) *order.Block {
	w, round := p.w, len(p.rounds)
	parents := slices.Clone(p.rounds[round-1])
	for len(parents) > w.quorum && w.oneIn(4) {
		late := w.rng.IntN(len(parents))
		parents = slices.Delete(parents, late, late+1)
	}
	s.take(slices.Concat(slices.Concat(p.rounds[s.whole:round-1]...), parents)...)
	s.whole = round - 1

	c := p.content(s)
	b := &order.Block{Ref: order.Ref{Round: uint64(round), Author: s.n.member}, Urgent: len(c.Payload.Batches) > 0, Payload: c.Append(nil)}
	for _, parent := range parents {
		b.Parents = append(b.Parents, parent.Ref)
	}
	if g, key := w.upgrade.parser.Group, w.group.Keys[b.Author].Identity; p.speaks == 1 {
		sealFormat1(g, b, key)
	} else {
		b.Attested = receipt.Heads{receipt.Outcomes: s.State().Outcomes().Head()}.Append(nil)
		g.Seal(b, key)
	}
	s.take(b)
	must(s.n.disk.Blocks.Sync())
	w.upgrade.blocks[place{b.Round, b.Author}] = made{b.Hash, w.now}
	return b
}

// sealFormat1 signs a block as release 0.1.0 did.
func sealFormat1(g *order.Group, b *order.Block, key ed25519.PrivateKey) {
	out := codec.AppendInt(binary.AppendUvarint([]byte{1}, b.Round), b.Author)
	out = codec.AppendInt(codec.AppendBool(out, b.Urgent), len(b.Parents))
	for _, parent := range b.Parents {
		out = parent.Append(out)
	}
	out = codec.AppendBytes(out, b.Payload)
	b.Hash = sha256.Sum256(out)
	b.Bytes = append(out, ed25519.Sign(key, slices.Concat([]byte("quorate block\n"), g.ID[:], b.Hash[:]))...)
}

func (p *past) content(s *oldSigner) *cut.Content {
	w, t := p.w, s.Plan()
	payload := &plan.Payload{Speaks: p.speaks, Clock: s.n.clock().UnixMilli(), FeeRate: w.ledger.feeRate, Vote: t.Vote(), Reports: p.reports(t)}
	if p.speaks > 1 {
		payload.View = plan.View{Epoch: t.WantsView(), Head: uint64(len(w.ledger.feed))}
	}
	// Plan 1 would refuse a request for funds that the order has yet to hear of.
	if p.observer.Plan().Position() > 0 && w.oneIn(p.odds) {
		payload.Batches = []*request.Batch{w.signBatch(w.group.Requester, []*version{w.newRequest()})}
		w.clients.batches = append(w.clients.batches, payload.Batches...)
	}
	return &cut.Content{Mark: t.Position() + uint64(len(payload.Reports)), Payload: payload}
}

// reports returns the ledger's entries that a signer has not applied, as far as it has planned their spends.
func (p *past) reports(t *plan.Treasury) (reports []plan.Report) {
	for _, e := range p.w.ledger.feed[t.Position():] {
		r := plan.Report{Position: e.Position, Hash: e.Hash, Deposits: bitcoin.PackCoins(e.PaidTo(0, 0)...)}
		for _, id := range e.Spends {
			if p.numbers[id] >= t.Extent().Templates {
				return reports
			}
			r.Confirmed = plan.AddToSpans(r.Confirmed, p.numbers[id])
		}
		reports = append(reports, r)
	}
	return reports
}

// act pays the observer's new templates, and tells the clients what it has on record.
func (p *past) act() {
	w, n, t := p.w, p.observer.n, p.observer.Plan()
	for number := uint64(len(p.numbers)); number < t.Extent().Templates; number++ {
		template, _ := t.Template(number)
		item := cosign.Item{Template: template, Signatures: make([]cosign.Signatures, w.size)}
		for member := range w.threshold {
			item.Signatures[member] = sign(member, template)
		}
		p.numbers[template.ID()] = number
		w.signed(n, template)
		w.ledger.accept(item)
		amount, _ := w.leaves(template)
		w.check.outflows = append(w.check.outflows, outflow{amount: amount, at: w.now})
	}
	for _, r := range w.clients.requests {
		record, err := t.Lookup(r.requester, r.id)
		must(err)
		w.told(n, record, r.status)
	}
}

func (p *past) stop() {
	w := p.w
	w.count(fmt.Sprint("cut: from plan ", p.observer.Plan().NextVersion()))
	if !slices.ContainsFunc(p.signers, func(s *oldSigner) bool { return s.Plan().Extent().Templates == uint64(len(p.numbers)) }) {
		w.count("cut: no folder alone derives the last payment")
	}
	for _, n := range w.nodes {
		pick(w, n.kill, n.losePower)()
	}
}
