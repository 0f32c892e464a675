package sim

import (
	"slices"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

const (
	// resumeLimit is how long a connected quorum gets to resume, beside the time that it spends copying.
	resumeLimit = 5 * time.Second
	// resumeHops replaces it where a message takes more than 100 ms.
	resumeHops = 50
)

// vigil checks promise 5 in the midst of faults. It watches a quorum of honest signers that are running
// and connected, of which at most one has a lost or old disk. While the ledger is in reach, whatever the others do, each of them must
// answer a read in time, and the ledger must get a transaction if one is owed.
type vigil struct {
	quorum  []*process
	began   time.Duration
	hop     time.Duration   // the longest that a message between them takes
	copying []time.Duration // by signer: the round trips that brought it history or state
	holds   bool            // once the quorum is slow, the faults stay as they are until the verdict

	asking, served order.Set
	owed           []*withdrawal
	accepted       int           // by the ledger, at the start
	heldFor        time.Duration // how long the rules held all that was owed, if they did
}

// watchProgress begins a vigil if none is kept, and such a quorum exists.
func (w *world) watchProgress() {
	w.reviewVigil()
	if w.vigil != nil {
		return
	}
	quorum := w.connectedQuorum()
	if quorum == nil || w.rotten && !wholeAmong(quorum) || !gapsAllowProgress(quorum) {
		return
	}
	v := &vigil{
		quorum: quorum, began: w.now, copying: make([]time.Duration, w.size), holds: w.oneIn(2), accepted: len(w.ledger.accepted),
	}
	for _, p := range quorum {
		for _, q := range quorum {
			v.hop = max(v.hop, w.net.longest(&w.net.links[p.index][q.index]))
		}
	}
	v.owed = slices.DeleteFunc(slices.Clone(w.clients.requests), func(r *withdrawal) bool {
		return r.status == request.Unknown || r.status == request.Refused || r.paid
	})
	w.vigil = v
	w.widenFeedsWhile(func() bool { return w.vigil == v })
	w.keep(v)
}

func (w *world) connectedQuorum() []*process {
	sets := 1 << w.size
	for i, from := 0, w.rng.IntN(sets); i < sets; i++ {
		set := order.Set((from + i) % sets)
		if set.Len() != w.quorum {
			continue
		}
		var quorum []*process
		for member := range set.All() {
			quorum = append(quorum, w.nodes[member].process)
		}
		if w.connected(quorum) {
			return quorum
		}
	}
	return nil
}

func (w *world) connected(quorum []*process) bool {
	unfit := func(p *process) bool {
		return p == nil || !p.alive() || p.pauses > 0 || p.liar != nil || p.misreads || p.diverged || p.disk.Hook != nil || !p.vault.reachable() ||
			!w.group.Committee.HoldsAll(p.member) || !p.holdsSeatIn(w.group.Committee) || p.lacksAKey()
	}
	if w.net.lossy > 0 || !w.ledger.prompt() || slices.ContainsFunc(quorum, unfit) {
		return false
	}
	unsound := 0
	for _, p := range quorum {
		if _, lags := w.ledger.lagging[p.member]; lags {
			return false
		}
		if p.unsound {
			unsound++
		}
		if slices.ContainsFunc(quorum, func(q *process) bool { return p != q && !w.clear(p.node, q.node) }) {
			return false
		}
	}
	return unsound <= 1
}

// reviewVigil ends the vigil without a verdict if a fault has hit its quorum.
func (w *world) reviewVigil() {
	if v := w.vigil; v != nil && !w.connected(v.quorum) {
		w.vigil = nil
	} else if v != nil && w.groupRules().Paused {
		v.owed = nil
	} else if v != nil && w.rules().Paused {
		v.owed = slices.DeleteFunc(v.owed, func(r *withdrawal) bool { return r.treasury == 0 })
	} else if v != nil {
		v.owed = slices.DeleteFunc(v.owed, w.abandoned)
	}
}

// holding reports whether faults must neither begin nor end now.
func (w *world) holding() bool {
	v := w.vigil
	return v != nil && v.holds && w.now-v.began > w.rounds(20)
}

func (w *world) keep(v *vigil) {
	w.reviewVigil()
	if w.vigil != v {
		return
	}
	// The operators may cancel a request during the vigil. Other checks judge each refusal.
	v.owed = slices.DeleteFunc(v.owed, func(r *withdrawal) bool { return w.controlled(r) || r.refusal == request.CodeCancelled })
	paying := len(w.ledger.accepted) > v.accepted || !slices.ContainsFunc(v.owed, func(r *withdrawal) bool { return !r.paid })
	took, limit := w.now-v.began-slices.Max(v.copying), max(resumeLimit, resumeHops*v.hop)
	answering := v.served.Len() == len(v.quorum)
	held := answering && !paying && !slices.ContainsFunc(v.owed, func(r *withdrawal) bool { return !r.paid && !w.rightlyHeld(r, v.quorum) })
	if held {
		v.heldFor = took
	}
	switch {
	case held && took > limit:
		w.count("progress: only held requests were owed")
		w.vigil = nil
	case paying && answering:
		w.count("progress: quorum checked")
		if len(w.nodesWhere(func(n *node) bool { return n.process != nil && !n.faulty() })) <= w.quorum {
			w.count("progress: bare quorum checked")
		}
		w.vigil, w.Resumed = nil, max(w.Resumed, took-v.heldFor)
	case took-v.heldFor > limit || w.now-v.began > settleLimit:
		w.fail("promise 5: %v have been connected for %v, of which %v went on copying; those that answer: %b; paying: %v\n%s",
			v.quorum, w.now-v.began, slices.Max(v.copying), v.served, paying, w.describe())
	default:
		for _, p := range v.quorum {
			v.probe(p)
		}
		w.after(50*time.Millisecond, func() { w.keep(v) })
	}
}

func (v *vigil) probe(p *process) {
	if (v.asking | v.served).Has(p.member) {
		return
	}
	v.asking = v.asking.With(p.member)
	// A lookup may need no round, so a read that is ordered must be answered too.
	left, answered := 2, true
	done := func(err error) {
		left, answered = left-1, p.answers(err) && answered
		if left > 0 {
			return
		}
		if v.asking = v.asking.Without(p.member); answered {
			v.served = v.served.With(p.member)
		}
	}
	p.after(0, func(now time.Time) {
		p.replica.Lookup(now, request.Refs(chartertest.RequesterName, "probe"), func(_ []request.Record, err error) { done(err) })
		p.replica.Read(now, func(*plan.View) error { return nil }, done)
	})
}

// credit allows a round trip for each reply with history or state that an honest peer sends.
func (v *vigil) credit(from, to *node, m replica.Message) {
	reply, _ := m.(catchup.Reply)
	if v == nil || from.liar != nil || to.liar != nil || len(reply.Body) == 0 {
		return
	}
	w := from.w
	v.copying[to.member] += w.net.longest(&w.net.links[from.index][to.index]) + w.net.longest(&w.net.links[to.index][from.index]) + serveTime
}
