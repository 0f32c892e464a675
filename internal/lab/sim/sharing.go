package sim

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

// drawSharing gives a policy any setting for shared transactions, if the run has those.
func (w *world) drawSharing(p *charter.Policy) {
	if !w.shares {
		return
	}
	p.ShareUpTo, p.ShareWait, p.ShareBacklog = pick(w, 0, 2, 5, 100), 0, 0
	if p.ShareUpTo > 0 && w.drawsWide() && !w.oneIn(4) {
		w.count("sharing: only under a backlog")
		p.ShareBacklog = pick(w, 1, 4, 30, charter.MaxShareBacklog)
	} else if p.ShareUpTo > 0 {
		p.ShareWait = pick(w, 0, 20*time.Millisecond, 500*time.Millisecond)
	}
	if p.ShareBacklog < charter.MaxShareBacklog { // no run has so many requests, so that policy lets none share
		w.check.shareUpTo = max(w.check.shareUpTo, p.ShareUpTo)
	}
}

// changeSharing has the operators change that setting alone.
func (w *world) changeSharing() {
	rules := w.rules()
	if rules.Policy == nil {
		return
	}
	policy := *rules.Policy
	w.drawSharing(&policy)
	w.count("operators: sharing changed")
	w.putToOperators(charter.Change{Action: charter.SetPolicy, Version: rules.Version, Policy: &policy})
}

// payees returns the requests that t pays, by vout. They are one requester's, and no more than some
// policy has allowed. All other outputs follow theirs, and pay the treasury.
func (w *world) payees(t *bitcoin.Template) (paid []*version) {
	if isSweep(t) || isReturn(t) {
		return nil
	}
	for i, out := range t.Outputs {
		if w.ledger.homeOf(t, out) >= 0 {
			continue
		}
		v := w.clients.byScript[string(out.Script)]
		switch {
		case v == nil || v.amount != out.Amount || v.treasury != t.Treasury:
			w.fail("promise 1: %v pays %d to %x, which is not the payment of a request to its treasury", t.ID(), out.Amount, out.Script)
			return nil
		case i != len(paid) || i >= max(w.check.shareUpTo, 1) || i > 0 && v.requester != paid[0].requester:
			w.fail("sharing: %s may not be output %d of %v", v.id, i, t.ID())
			return nil
		}
		paid = append(paid, v)
	}
	return paid
}
