package replica

import (
	"slices"
	"time"

	"quorate/internal/order"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

// intake holds the calls on their way into the order.
type intake struct {
	queue          []*call // with batches
	queuedRequests int
	riders         []*call     // without: reads and approvals, which overload doesn't hold back
	proposals      []*proposal // the signer's own blocks that are not settled yet
}

// proposal is what rides on one of the signer's own blocks.
type proposal struct {
	ref       order.Ref
	at        time.Time
	batches   []*call
	riders    []*call
	submitted []treasury.Span
	reported  bool
}

func (r *Replica) enqueue(c *call) {
	if c.batch == nil {
		r.riders = append(r.riders, c)
		return
	}
	c.queued = true
	r.queue, r.queuedRequests = append(r.queue, c), r.queuedRequests+len(c.batch.Items)
}

func (r *Replica) dequeue() *call {
	c := r.queue[0]
	c.queued = false
	r.queue[0], r.queue, r.queuedRequests = nil, r.queue[1:], r.queuedRequests-len(c.batch.Items)
	return c
}

// takesRequests reports whether a batch is waiting, and the stages after the order have room for it.
func (r *Replica) takesRequests() bool {
	for len(r.queue) > 0 && r.queue[0].finished() {
		r.dequeue()
	}
	// Full blocks make rounds long, and the ledger's feed would fall further behind with each.
	if len(r.queue) == 0 || r.events > feedBacklog {
		return false
	}
	limit := r.cfg.Limits.Parked
	if r.connected {
		limit = r.cfg.Limits.Unsubmitted * uint64(r.cfg.cores())
	}
	s := r.treasury.Summary()
	unsubmitted := max(s.Totals.Received+s.Totals.Committed, s.Waiting) - s.Waiting
	return max(unsubmitted, uint64(r.cosigner.Unsettled())) < limit && s.Waiting < r.cfg.Limits.Parked
}

// wantsRounds reports whether anything is pending. When nothing is, the group falls silent.
func (r *Replica) wantsRounds() bool {
	return r.takesRequests() || r.order.Active() || r.treasury.Busy() || len(r.riders) > 0 ||
		r.hasNews() || r.awaitsBlocks()
}

// propose makes the signer's next block if one is wanted and due, and reports whether it did.
func (r *Replica) propose(now time.Time) bool {
	wanted := r.wantsRounds() && r.recovered
	if r.noteWanted(now, wanted); !wanted || r.err != nil {
		return false
	}
	if due, ok := r.order.Due(now); !ok || !r.reached(now, due) {
		return false
	}
	// A block stands for its whole history being on this disk, and adopted epochs are in no log.
	if r.adopted && !r.checkpoint(now) {
		return false
	}
	p := &proposal{at: now}
	payload := &treasury.Payload{Clock: max(now.UnixMilli(), 0), FeeRate: r.feeRate, Vote: r.treasury.Vote()}
	r.takeBatches(p, payload)
	r.takeRiders(p, payload)
	r.takeNews(p, payload)
	claim := newClaim(r.cosigner.Backlog(now), r.distance)
	c := &Content{Life: r.cfg.Life, Mark: r.marks[r.self], Claim: claim, Payload: payload}
	urgent := len(p.batches)+len(p.riders)+len(p.submitted) > 0 || p.reported

	r.record = c.Append(r.record[:0])
	b := r.order.Propose(now, r.record, c, urgent)
	if r.storeAccepted(); r.err != nil || !r.ok(r.disk.Blocks.Sync()) {
		return false
	}
	if p.ref = b.Ref; urgent {
		r.proposals = append(r.proposals, p)
	}
	for peer := range r.peers.All() {
		r.send(peer, b)
	}
	return true
}

// takeBatches fills the block with up to one full batch's worth of requests.
func (r *Replica) takeBatches(p *proposal, payload *treasury.Payload) {
	if !r.takesRequests() {
		return
	}
	requests, size := 0, 0
	for len(r.queue) > 0 && len(p.batches) < treasury.MaxBatches {
		b := r.queue[0].batch
		requests, size = requests+len(b.Items), size+len(b.Body)
		if len(p.batches) > 0 && (requests > treasury.MaxRequests || size > request.MaxBody) {
			return
		}
		if c := r.dequeue(); !c.finished() {
			p.batches, payload.Batches = append(p.batches, c), append(payload.Batches, b)
		}
	}
}

// takeRiders adds all reads, and one approval, since approvals can be large.
func (r *Replica) takeRiders(p *proposal, payload *treasury.Payload) {
	r.riders = slices.DeleteFunc(r.riders, func(c *call) bool {
		switch {
		case c.finished():
			return true
		case c.approval != nil && len(payload.Approvals) > 0:
			return false
		case c.approval != nil:
			payload.Approvals = append(payload.Approvals, c.approval)
		}
		p.riders = append(p.riders, c)
		return true
	})
}

// claim removes and returns the proposal of the block that ref names, if it is one of this run's.
func (r *Replica) claim(ref order.Ref) *proposal {
	if ref.Author != r.self {
		return nil
	}
	i := slices.IndexFunc(r.proposals, func(p *proposal) bool { return p.ref == ref })
	if i < 0 {
		return nil
	}
	p := r.proposals[i]
	r.proposals = slices.Delete(r.proposals, i, i+1)
	return p
}

// reproposeIfLost queues p's contents again if the order has passed its block by, and reports
// whether it has. If the block was in fact ordered, in an adopted epoch, the repeat is harmless.
func (r *Replica) reproposeIfLost(p *proposal) bool {
	if !r.order.Settled(p.ref) {
		return false
	}
	r.Counts.Reproposed++
	for _, c := range slices.Concat(p.batches, p.riders) {
		r.enqueue(c)
	}
	r.repeatNews(p)
	return true
}
