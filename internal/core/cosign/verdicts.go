package cosign

import (
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// Submitted takes the ledger's results for a job, or nil if there was no answer. Whatever they
// say, only the ledger's feed ends the work on a template; a timeout submits it again.
func (c *Cosigner) Submitted(now time.Time, job *Job, results []ledger.Result) {
	if results != nil {
		c.ledgerTime += (now.Sub(job.started) - c.ledgerTime) / 4
	}
	call := c.endCall(now, job, results != nil)
	var suspect Job
	var orphans []*entry
	oldest := c.oldest()
	for i, item := range job.Items {
		e := c.entries.get(item.Number)
		if e == nil {
			continue
		}
		e.result = ledger.Result{}
		if results != nil {
			e.result = results[i]
		}
		// A forged signature can draw any verdict, for instance by making the transaction longer.
		if e.result.Verdict == ledger.BadSignature || e.result.Verdict != ledger.Accepted && e == oldest && e.batch.level >= stuckLevel {
			suspect.Items = append(suspect.Items, item)
		} else if e.submitting = false; e.result.Verdict == ledger.MissingInput {
			orphans = append(orphans, e)
		}
	}
	c.awaitParents(orphans, call.overtaken)
	if suspect.Items != nil {
		c.out.Check = append(c.out.Check, &suspect)
	}
}

// Checked takes, for each item of a job, the signers whose signatures are bad. It drops those,
// and for a while ignores their senders.
func (c *Cosigner) Checked(now time.Time, job *Job, bad []order.Set) {
	invariant.Assert(len(bad) == len(job.Items), "a check has a result for each item")
	for i, item := range job.Items {
		for signer := range bad[i].Without(c.Self).All() {
			c.shunned[signer] = now.Add(distrustFor)
			c.Forged++
		}
		if e := c.entries.get(item.Number); e != nil {
			e.submitting = false
			if bad[i] != 0 {
				e.result = ledger.Result{}
			} else if e == c.oldest() {
				c.rejected, c.rejection = e.number, new(e.result)
			}
			if e.have &^= bad[i]; bad[i].Without(c.Self) != 0 {
				c.offer(e)
			}
		}
	}
}

// awaitParents takes templates whose inputs the ledger lacked. Their parents are on
// their way too, perhaps from other queues and collectors. So each is offered again when its parent shows, or at
// once if that may have happened since it left.
func (c *Cosigner) awaitParents(orphans []*entry, overtaken bool) {
	for _, e := range orphans {
		if overtaken {
			c.offer(e)
			continue
		}
		if c.orphans == nil {
			c.orphans = make(map[bitcoin.TxID][]*entry)
		}
		for _, in := range e.template.Inputs {
			if !slices.Contains(c.orphans[in.TxID], e) {
				c.orphans[in.TxID] = append(c.orphans[in.TxID], e)
			}
		}
	}
}

// shown takes a template that the ledger has just shown. All the orphans that descend from it go again together.
func (c *Cosigner) shown(e *entry) {
	for i := range c.calls {
		if items := c.calls[i].Items; e.number < items[len(items)-1].Number {
			c.calls[i].overtaken = true
		}
	}
	if c.entries.empty() {
		c.orphans = nil
	}
	if len(c.orphans) == 0 {
		return
	}
	for _, in := range e.template.Inputs {
		if rest := slices.DeleteFunc(c.orphans[in.TxID], func(o *entry) bool { return o.done }); len(rest) > 0 {
			c.orphans[in.TxID] = rest
		} else {
			delete(c.orphans, in.TxID)
		}
	}
	for family := []*entry{e}; len(family) > 0; family = family[1:] {
		id := c.txid(family[0])
		for _, child := range c.orphans[id] {
			if !child.done {
				child.sent = false
				c.offer(child)
				family = append(family, child)
			}
		}
		delete(c.orphans, id)
	}
}
