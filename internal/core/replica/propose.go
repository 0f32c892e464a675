package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

// propose makes the signer's next block if one is wanted and due, and reports whether it did.
func (r *Replica) propose(now time.Time) bool {
	wanted := r.recovery.stage >= settling && r.wantsRound(now)
	r.meter.wanted.note(now, wanted)
	if !wanted || r.err != nil {
		return false
	}
	if due, ok := r.order.Due(now); !ok || !r.reached(now, due) {
		return false
	}
	if r.forecast(); r.err != nil {
		return false
	}
	p, c := r.fill(now)
	urgent := len(p.batches)+len(p.riders) > 0 || p.news.view || r.endsGathering(now)
	b := r.order.Propose(now, r.heads().Append(nil), c.Append(nil), c, urgent)
	r.storeAccepted()
	// A block stands for its whole history being on this disk.
	if !r.storage.syncLogs() {
		return false
	}
	p.ref, r.meter.chores, r.out.Rounds = b.Ref, spell{}, r.out.Rounds+1
	if urgent || p.news.any() {
		r.intake.proposals = append(r.intake.proposals, p)
	}
	r.broadcast(b)
	return true
}

func (r *Replica) broadcast(m Message) {
	data := Encode(m)
	for peer := range r.peers.All() {
		r.out.Send = append(r.out.Send, Outgoing{Peer: peer, Data: data})
	}
}

// fill takes the contents of the signer's next block.
func (r *Replica) fill(now time.Time) (*proposal, *Content) {
	p := &proposal{at: now}
	payload := &treasury.Payload{Speaks: treasury.Version, Clock: max(now.UnixMilli(), 0), Vote: r.treasury.Vote()}
	p.batches = r.takeBatches(now)
	for _, c := range p.batches {
		payload.Batches = append(payload.Batches, c.batch)
	}
	r.intake.takeRiders(r.treasury, p, payload)
	p.news = r.follower.takeNews(payload)
	r.answerer.noteMark(r.self, r.heads()[receipt.Confirmations].Height)
	claim := newClaim(r.cosigner.Backlog(now), r.distance)
	// A signer can be in the order while it has yet to read the ledger, and can't sign. An outage of the ledger
	// itself changes no claim: signers plan again as each gets it back, and must pick the same crews.
	if !r.wantsFeed() || r.lookout.rejoining {
		claim.Backlog = cosign.MaxClaim
	}
	mark := r.answerer.marks[r.self]
	return p, &Content{Life: r.cfg.Life, Mark: mark, Unsure: r.follower.unsure(mark), Claim: claim, Payload: payload}
}

// heads returns what the signer's next block attests. That is no entry of the ledger that it has yet to
// report, because reads wait until the order has applied what a quorum attested.
func (r *Replica) heads() receipt.Heads {
	position := max(r.follower.reported, r.treasury.Position())
	return receipt.Heads{receipt.Outcomes: r.outcomes.Head(), receipt.Confirmations: r.confirmations.chain.At(position).Head}
}
