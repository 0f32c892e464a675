package cosign

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
)

const (
	submitInputs = 1024 // in one call to the ledger

	// The inputs on their way to the ledger are bounded, so that a backlog waits here and not on the link, where
	// it would time out. The bound doubles after a prompt call that used it, and falls after a slow one.
	leastUnderWay, firstUnderWay, mostUnderWay = 64, 256, 16 * submitInputs
	// After a pause the link may be another. A shorter one may be just the time between two epochs of a distant group.
	boundLasts = time.Second

	// A call is prompt if it took little more than the quickest of the last few: the ledger may be far away.
	promptMargin, farthest, recentCalls = time.Second / 2, 2 * time.Second, 16
	slowCall                            = maxPatience // it then counts no longer, since it may never end

	// In a backlog every batch times out, and each signer would send them all. So while its own batches
	// wait for room, and while its peers' may yet, repeats get only one part in so many.
	repeatShare = 16
	crowdedFor  = 2 * time.Second
)

// uplink is the signer's calls to the ledger. The zero value is ready for use.
type uplink struct {
	calls   []call                    // oldest first
	bound   int                       // on their inputs; 0 is firstUnderWay
	times   []time.Duration           // of the latest calls that were answered
	busyAt  time.Time                 // when a call was last under way
	fullAt  time.Time                 // when a first try last had to wait for room
	turn    int                       // which queue goes first
	orphans map[bitcoin.TxID][]*entry // by the transactions whose outputs they spend
}

type call struct {
	*Job
	bound, load int  // the uplink's bound and inputs, once it had left
	repeats     int  // inputs
	overtaken   bool // the ledger has since shown a template that one of its own may spend
}

// offer queues e for the ledger if it has enough signatures.
func (c *Cosigner) offer(e *entry) {
	if e.submitting || e.done || e.have.Len() < c.Threshold {
		return
	}
	s, q := e.batch, e.batch.queue
	if e.submitting, e.repeat = true, e.sent || s.level > 0 && s.set[0] != c.Self; e.repeat {
		q.toRepeat = append(q.toRepeat, e)
	} else {
		q.toSubmit = append(q.toSubmit, e)
	}
}

func (c *Cosigner) startSubmitting(now time.Time) {
	for len(c.calls) > 0 && now.Sub(c.calls[0].started) >= slowCall {
		c.endCall(now, c.calls[0].Job, false)
	}
	if len(c.calls) == 0 && c.bound > firstUnderWay && now.Sub(c.busyAt) > boundLasts {
		c.bound = 0
	}
	bound := cmp.Or(c.bound, firstUnderWay)
	picked, load := c.pickToSubmit(now, bound)
	if load > 0 {
		c.busyAt = now
	}
	slices.SortFunc(picked, func(a, b *entry) int { return cmp.Compare(a.number, b.number) }) // parents first
	var last *call
	for _, e := range picked {
		if last == nil || last.inputs >= submitInputs {
			c.calls, c.turn = append(c.calls, call{Job: &Job{started: now}, bound: bound, load: load}), c.turn+1
			last = &c.calls[len(c.calls)-1]
			c.out.Submit = append(c.out.Submit, last.Job)
		}
		if e.sent = true; e.repeat {
			last.repeats += len(e.template.Inputs)
		}
		last.add(Item{Number: e.number, Template: e.template, Signatures: c.choose(now, e)})
	}
}

// pickToSubmit fills the uplink from one queue after another, and returns its inputs with those.
func (c *Cosigner) pickToSubmit(now time.Time, bound int) (picked []*entry, load int) {
	forRepeats := bound
	if len(c.times) == 0 || now.Sub(c.fullAt) < crowdedFor {
		forRepeats /= repeatShare
	}
	for _, call := range c.calls {
		load, forRepeats = load+call.inputs, forRepeats-call.repeats
	}
	for more := true; more; {
		more = false
		for i := 0; i < len(c.queues) && load < bound; i++ {
			if e := c.nextToSubmit(c.queues[(c.turn+i)%len(c.queues)], forRepeats > 0); e != nil {
				picked, load, more = append(picked, e), load+len(e.template.Inputs), true
				if e.repeat {
					forRepeats -= len(e.template.Inputs)
				}
			}
		}
	}
	if slices.ContainsFunc(c.queues, func(q *ownerQueue) bool { return len(q.toSubmit) > 0 }) {
		c.fullAt = now
	}
	return picked, load
}

// nextToSubmit returns nil if the queue has nothing for the ledger.
func (c *Cosigner) nextToSubmit(q *ownerQueue, mayRepeat bool) *entry {
	for {
		from := &q.toSubmit
		if mayRepeat && len(q.toRepeat) > 0 {
			from = &q.toRepeat
		}
		if len(*from) == 0 {
			return nil
		}
		e := (*from)[0]
		(*from)[0], *from = nil, (*from)[1:]
		if !e.done && e.have.Len() >= c.Threshold {
			return e
		}
		e.submitting = false
	}
}

// endCall makes room, and returns what was known of the job's call, if it still counted.
func (u *uplink) endCall(now time.Time, job *Job, answered bool) (ended call) {
	i := slices.IndexFunc(u.calls, func(c call) bool { return c.Job == job })
	if i < 0 {
		return ended
	}
	ended = u.calls[i]
	u.calls = slices.Delete(u.calls, i, i+1)
	took, bound := now.Sub(job.started), cmp.Or(u.bound, firstUnderWay)
	if answered {
		u.times = append(u.times[max(len(u.times)+1-recentCalls, 0):], took)
	}
	switch {
	case took >= slowCall:
		u.bound = min(bound, max(ended.bound/4, leastUnderWay))
	case answered && took < min(slices.Min(u.times), farthest)*3/2+promptMargin:
		u.bound = max(bound, min(2*ended.load, mostUnderWay))
	}
	return ended
}

// roomAt returns when the oldest call will count no longer, or zero.
func (u *uplink) roomAt() time.Time {
	if len(u.calls) == 0 {
		return time.Time{}
	}
	return u.calls[0].started.Add(slowCall)
}

// choose picks exactly Threshold of e's signatures, leaving out shunned signers' where it can.
func (c *Cosigner) choose(now time.Time, e *entry) []Signatures {
	chosen := e.have
	for signer := range chosen.All() {
		if chosen.Len() > c.Threshold && now.Before(c.shunned[signer]) {
			chosen = chosen.Without(signer)
		}
	}
	for chosen.Len() > c.Threshold {
		chosen = chosen.Without(chosen.After(c.Self))
	}
	signatures := make([]Signatures, c.Size)
	invariant.Assert(chosen.Len() == c.Threshold, "a transaction has exactly the threshold of signatures")
	for signer := range chosen.All() {
		if signatures[signer] = e.own; signer != c.Self {
			signatures[signer] = e.others[signer]
		}
	}
	return signatures
}
