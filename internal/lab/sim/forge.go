package sim

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// maxPadding bounds the bytes that one liar pads its blocks with, and so the cost of a run.
const maxPadding = 12 << 20

var (
	thief     = chartertest.Key("thief")
	padder    = chartertest.Key("padder")
	padderKey = [32]byte(padder.Public().(ed25519.PublicKey))
)

// version returns what one camp of peers is shown in place of b. A size above zero pads it to that.
func (l *liar) version(b *order.Block, favoured bool, size int) *order.Block {
	pair := l.versions[b.Ref]
	if pair == nil {
		pair = &[2]*order.Block{l.forge(b, 0, size)}
		if pair[1] = pair[0]; l.tells(twinBlocks) {
			pair[1] = l.forge(b, 1, size)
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

func (l *liar) forge(genuine *order.Block, camp, size int) *order.Block {
	w := l.w
	c, p := *genuine.Content.(*replica.Content), *payload(genuine)
	c.Incarnation, c.Payload = c.Incarnation+uint64(camp), &p
	l.falsify(&c)
	stolen := w.oneIn(8) && l.tells(forgeries)
	if stolen {
		l.steal(&p)
	}
	if size == 0 && l.tells(padded) {
		size = pick(w, l.largest(), int(w.between(1<<10, time.Duration(l.largest()))))
	}
	l.pad(&c, size)
	b := &order.Block{
		Ref: genuine.Ref, Parents: l.parents(genuine, camp), Urgent: genuine.Urgent,
		Attested: l.attest(receipt.ReadHeads(codec.NewReader(genuine.Attested))).Append(nil), Payload: c.Append(nil),
	}
	if w.oneIn(200) && l.tells(garbage) {
		b.Payload = make([]byte, order.MaxPayload+1)
	}
	if slices.Equal(b.Payload, genuine.Payload) && slices.Equal(b.Parents, genuine.Parents) && slices.Equal(b.Attested, genuine.Attested) {
		return genuine
	}
	l.parser().Group.Seal(b, l.key())
	l.fakes[&b.Bytes[0]] = stolen // the rest is properly signed
	return b
}

func (l *liar) key() ed25519.PrivateKey { return l.keys.Identity }

// largest is the limit on a payload in this run.
func (l *liar) largest() int { return l.w.scaled(order.MaxPayload) }

// pad brings a payload to within 1 KiB of size, with batches that a stranger's key has properly signed.
func (l *liar) pad(c *replica.Content, size int) {
	const slack, most = 256, request.MaxBody >> 10 // a batch's key, signature and length fit the slack
	if size == 0 || l.padding >= maxPadding {
		return
	}
	p := c.Payload
	for room := size - len(c.Append(nil)); room > 1<<10; {
		kib := min(room>>10, most)
		if l.pads[kib] == nil {
			l.pads[kib] = l.w.paddedBatch(kib<<10 - slack)
		}
		p.Batches, room, l.padding = append(slices.Clip(p.Batches), l.pads[kib]), room-kib<<10, l.padding+kib<<10
	}
}

func (w *world) paddedBatch(size int) *request.Batch {
	body := fmt.Appendf(nil, `{"withdrawals":[{"id":"x","address":%q,"amount":1000}]}`, bitcoin.FormatAddress(bitcoin.Regtest, addressOf("x")))
	return w.signBody(padder, append(body, bytes.Repeat([]byte{' '}, size-len(body))...))
}

func isPadded(b *order.Block) bool {
	return slices.ContainsFunc(payload(b).Batches, func(b *request.Batch) bool { return b.Key == padderKey })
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

// attest returns the heads that the liar signs: its own, none, another hash or a height to come.
func (l *liar) attest(heads receipt.Heads) receipt.Heads {
	if w := l.w; l.tells(falseAttestations) {
		head := &heads[w.rng.IntN(len(heads))]
		switch w.rng.IntN(3) {
		case 0:
			return receipt.Heads{}
		case 1:
			head.Hash = receipt.Hash{1} // the same for all liars
		default:
			head.Height += pick[uint64](w, 1, 3, 1<<40)
		}
	}
	return heads
}

func (l *liar) falsify(c *replica.Content) {
	w, p := l.w, c.Payload
	if l.tells(falseVotes) {
		p.Vote.Epoch += pick[uint64](w, 0, 0, 1, 1<<40)
		p.Vote.Hash[0]++
	}
	if l.tells(falseClocks) {
		p.Clock, p.FeeRate = pick(w, 0, -1, 1<<62, p.Clock+1e9), pick(w, 0, bitcoin.MaxAmount)
		p.Uptime.Millis, c.Backlog = p.Clock, pick(w, 0, cosign.MaxReported)
	}
	if l.tells(steadyLies) {
		p.Clock, p.Uptime.Millis, p.FeeRate = pick(w, p.Clock, firstDay.UnixMilli()), 0, spikeRate
	}
	if l.tells(falseMarks) {
		c.Mark = pick(w, 0, c.Mark+1, 1<<60, c.Mark|1<<62)
	}
	if w.endsEras() && l.tells(falseStanding) {
		p.Ready = pick(w, 0, w.groupRules().Version)
	}
	if l.means(falsePledges) && len(c.Pledge) > 0 {
		c.Unsure = true
	}
	if l.tells(falseViews) {
		p.View = treasury.View{Epoch: pick(w, 0, uint64(len(w.check.epochs)), 1<<60), Head: pick[uint64](w, 0, 1<<60)}
		p.Speaks = pick(w, p.Speaks, treasury.Version+1, 1<<16)
	}
	if l.tells(falseReports) {
		if w.hasMiners() {
			p.Blocks = w.forgeBlocks()
		}
		position := uint64(len(w.ledger.feed)) + pick[uint64](w, 0, 1, 1, 2)
		p.Submitted = []treasury.Span{{To: pick[uint64](w, 1000, 1<<63)}}
		madeUp := treasury.Report{Position: position, Deposits: bitcoin.PackCoins(bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: uint32(position)}, Amount: 1e9})}
		if position%2 == 0 {
			madeUp.Confirmed = []treasury.Span{{To: 1000}}
		}
		if w.drawsWide() {
			p.Reports = w.forgeBriefs(p.Reports, madeUp)
		} else {
			p.Reports = []treasury.Report{madeUp}
		}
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
		a := w.approveIn(l.parser().Committee, l.key(), charter.Change{Action: charter.SetPolicy, Version: w.rules().Version, Policy: &policy})
		a.Member = pick(w, l.member, l.member, w.rng.IntN(w.size))
		p.Approvals = []*charter.Approval{a, a}
	}
	p.Batches = append(slices.Clip(p.Batches), b)
}
