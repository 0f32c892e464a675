package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

// proposer puts together what the signer tells its peers: its blocks, and the forecasts and notices between them.
type proposer struct {
	*readiness
	timing        *timing
	admission     *admission
	intake        *intake
	answerer      *answerer
	confirmations *confirmations
	cosigner      *cosign.Cosigner
	roster        *cosign.Roster
}

// propose makes the signer's next block if one is wanted and due, and reports whether it did.
func (r *running) propose(now time.Time) bool {
	wanted := r.recovery.stage >= settling && r.demand.wantsRound(now)
	r.meter.wanted.note(now, wanted)
	if !wanted || r.err != nil {
		return false
	}
	if due, ok := r.order.Due(now); !ok || !r.reached(now, due) {
		return false
	}
	if r.proposer.forecast(); r.err != nil {
		return false
	}
	assert(r.recovery.gaps == nil && r.recovery.integrity != NotIntact, "a signer makes no block until it has made up for what it lost")
	p, c := r.proposer.fill(now)
	urgent := len(p.batches)+len(p.controlCalls) > 0 || p.news.view || r.demand.endsGathering(now)
	b := r.order.Propose(now, r.proposer.heads().Append(nil), c.Append(nil), c, urgent)
	r.storeAccepted()
	// A block stands for its whole history being on this disk.
	if !r.storage.syncLogs() {
		return false
	}
	p.ref, r.meter.background, r.out.Rounds = b.Ref, spell{}, r.out.Rounds+1
	if urgent || p.news.any() {
		r.intake.proposals = append(r.intake.proposals, p)
	}
	r.broadcast(b)
	return true
}

// fill takes the contents of the signer's next block.
func (pr *proposer) fill(now time.Time) (*proposal, *Content) {
	p := &proposal{at: now}
	payload := &treasury.Payload{Speaks: treasury.Version, Clock: max(now.UnixMilli(), 0), Vote: pr.treasury.Vote()}
	p.batches = pr.admission.takeBatches(now)
	for _, c := range p.batches {
		payload.Batches = append(payload.Batches, c.batch)
	}
	pr.intake.takeControlCalls(pr.treasury, p, payload)
	p.news = pr.follower.takeNews(payload)
	for place, c := range p.batches {
		if c.firstLook != 0 {
			payload.MarkSecondLook(place, c.firstLook)
		}
	}
	pr.answerer.noteMark(pr.self, pr.heads()[receipt.Confirmations].Height)
	load := newLoadReport(pr.cosigner.Backlog(now), pr.timing.distance)
	// A signer can be in the order while it has yet to read the ledger, and can't sign. An outage of the ledger
	// itself changes no report: signers plan again as each gets it back, and must pick the same signing sets.
	if !pr.wantsFeed() || pr.monitor.rejoining {
		load.Backlog = cosign.MaxReported
	}
	mark := pr.answerer.marks[pr.self]
	return p, &Content{Incarnation: pr.cfg.Incarnation, Mark: mark, Unsure: pr.follower.unsure(mark), LoadReport: load, Payload: payload}
}

// heads returns what the signer's next block attests. That is no entry of the ledger that it has yet to
// report, because reads wait until the order has applied what a quorum attested.
func (pr *proposer) heads() receipt.Heads {
	position := max(pr.follower.reported, pr.treasury.Position())
	return receipt.Heads{receipt.Outcomes: pr.outcomes.Head(), receipt.Confirmations: pr.confirmations.chain.At(position).Head}
}
