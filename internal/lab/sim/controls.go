package sim

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// hasControls reports whether large requests are reviewed, and any may be cancelled. That is so in the fifth million
// of each range of seeds, except where the group begins under an earlier plan.
func (w *world) hasControls() bool { return w.inMillion(4_000_000) && !w.upgrades() }

// control is what people have done about one request.
type control struct {
	cancelSent bool // by its requester, or by a quorum of operators
	tooLate    bool // an honest signer has said so to a cancel
	barred     bool // one has said that it was cancelled before any use
	seen       sighting
	forbidden  bool // see [world.noteForbidden]
	endedOpen  bool // it was refused while its group was open
	approvers  map[*version]order.Set
	rejecters  map[*version]order.Set
	rejections []request.Rejection // as first told
}

func (w *world) drawControls(p *charter.Policy) {
	if !w.hasControls() {
		return
	}
	p.ReviewAbove, p.Approvals = 20_000, w.rng.IntN(3)
	if wait := pick(w, time.Second, 4*time.Second); p.Approvals == 0 || w.oneIn(3) {
		p.Delay = wait
	} else {
		p.Expiry = wait
	}
}

// startControls races cancels and approvals with the requests that are under way, and with their first copies.
func (w *world) startControls() {
	act := func(v *version) { pick(w, w.cancelOwn, w.cancelOwn, w.approveAny, w.approveAny, w.approveAny)(v) }
	w.duringStorm(6, func() { act(pick(w, w.recent().versions...)) })
	w.duringStorm(15, func() {
		if w.open() >= 20 {
			return
		}
		v := w.newRequest()
		w.after(w.upTo(w.rounds(2)), func() { w.submit([]*version{v}, w.someNodes(2).All()) })
		for range 3 {
			w.after(w.upTo(w.rounds(6)), func() { act(v) })
		}
	})
	if w.hasRejections() {
		w.duringStorm(6, w.raceRejections)
	}
	w.duringStorm(60, func() {
		if r := w.recent(); r.treasury == 0 {
			r.cancelSent = true
			w.count("control: operators vote to cancel")
			w.putToOperators(charter.Change{
				Action: charter.Cancel, Version: w.rules().Version, Cancels: &charter.Selection{Requester: r.requester, IDs: []string{r.id}},
			})
		}
	})
}

func (w *world) cancelOwn(v *version) {
	var body request.Body
	body.AddCancel(v.id)
	v.cancelSent = true
	w.decide(v, w.group.Requester, &body, func(n *node, a request.Answer) {
		switch {
		case a.Err != nil && !a.Err.Final():
		case a.Err != nil || a.Status <= request.Pending:
			w.fail("cancel: %v answered that of %s with %+v", n, v.id, a)
		case a.Status != request.Refused:
			w.count("control: cancel too late")
			if v.tooLate = true; v.status == request.Refused {
				w.fail("cancel: %v says that it is too late for %s, which is refused", n, v.id)
			}
		}
	})
}

// approveAny has an operator approve a version, which may not be the one that stands.
func (w *world) approveAny(v *version) {
	var body request.Body
	body.AddApproval(chartertest.RequesterName, v.id, bitcoin.FormatAddress(bitcoin.Regtest, v.script), v.amount)
	member := w.rng.IntN(3)
	if v.approvers == nil {
		v.approvers = map[*version]order.Set{}
	}
	v.approvers[v] = v.approvers[v].With(member)
	w.decide(v, w.group.Keys[member].Identity, &body, func(_ *node, a request.Answer) {
		if a.Conflict {
			w.count("control: approval of other content")
		}
	})
}

// decide sends a batch about one request. Liars may replay it at any later time.
func (w *world) decide(v *version, key ed25519.PrivateKey, body *request.Body, judge func(*node, request.Answer)) {
	b, before := w.signBodyFor(v.treasury, key, body.Bytes()), v.status
	w.clients.batches = append(w.clients.batches, b)
	for i := range w.someNodes(pick(w, 1, 2)).All() {
		n := w.nodes[i]
		n.call(func(p *process, now time.Time) {
			p.replica.Submit(now, b, func(answers []request.Answer, err error) {
				if !n.answers(err) {
					return
				}
				if judge(n, answers[0]); answers[0].Err == nil {
					w.told(n, answers[0].Record, before)
				}
			})
		})
	}
}

// reviewed reports whether the content that stands for a request is above the policy's review_above.
func (w *world) reviewed(r *withdrawal) bool {
	return w.hasControls() && r.chosen != nil && r.chosen.amount > w.group.Charter.Policy.ReviewAbove
}

// waitedOut reports whether a request's review can have run its course, in real time.
func (w *world) waitedOut(r *withdrawal) bool {
	return w.now-r.madeAt >= w.group.Charter.Policy.ReviewWait()-w.waitError()-time.Millisecond
}

// checkPassed checks a request that is admitted or signed against what was really sent, and the real time.
func (w *world) checkPassed(n *node, v *version) {
	switch p := &w.group.Charter.Policy; {
	case !w.reviewed(v.withdrawal):
	case p.Approvals > 0 && v.approvers[v].Len() >= p.Approvals:
		w.count("control: approved")
	case p.Delay > 0 && w.waitedOut(v.withdrawal):
		w.count("control: delay over")
	default:
		w.fail("review: %v lets %s through after %v, with %d approvals", n, v.id, w.now-v.madeAt, v.approvers[v].Len())
	}
}

// checkControls is the part of [world.told] that concerns reviews and cancels.
func (w *world) checkControls(n *node, v *version, record request.Record) {
	closed := w.closes() && (w.rules().Closed || n.process.replica.Treasury().Rules().Closed)
	mayExpire := w.reviewed(v.withdrawal) && (closed || w.group.Charter.Policy.Delay == 0 && w.waitedOut(v.withdrawal))
	w.checkRejections(n, v, record)
	switch {
	case v.barred:
		w.fail("cancel: %v has %s as a withdrawal, after it was barred", n, v.id)
	case v.tooLate && record.Status == request.Refused:
		w.fail("cancel: %v says that %s is refused, after it was too late for that", n, v.id)
	case record.Status == request.Pending && !w.reviewed(v.withdrawal), record.Refusal == request.CodeExpired && !mayExpire:
		w.fail("review: %v says that %s is %v %s after %v", n, v.id, record.Status, record.Refusal, w.now-v.madeAt)
	case record.Status > request.Pending && record.Status != request.Refused:
		w.checkPassed(n, v)
	}
}

// toldBarred is [world.told] for an id that was cancelled before any use.
func (w *world) toldBarred(n *node, record request.Record) {
	for _, r := range w.clients.requests {
		if r.id == record.ID && r.requester == record.Requester && r.cancelSent && !r.tooLate && r.chosen == nil {
			if w.checkProof(n, record); !r.barred {
				w.count("control: id barred")
				r.barred = true
				w.moved(n, r, record)
			}
			return
		}
	}
	w.fail("cancel: %v has %s as barred, though nobody cancelled it, or it was used", n, record.ID)
}

// giveUp cancels a request that has passed its review and is held, as for funds. It does the same for one whose
// wait a clock that was set back under an earlier plan may be drawing out.
func (w *world) giveUp(r *withdrawal) {
	if r.status == request.Pending && w.waitError() > 0 || r.status == request.Received && w.heldAfterReview(r) {
		w.count("control: requester gives up")
		w.cancelOwn(r.chosen)
	}
}

func (w *world) heldAfterReview(r *withdrawal) bool {
	return w.reviewed(r) && slices.ContainsFunc(w.nodes, func(n *node) bool {
		if n.process == nil || n.liar != nil || n.process.replica.Treasury() == nil {
			return false
		}
		var record request.Record
		n.peek(func() { record, _ = n.process.replica.Treasury().Lookup(r.requester, r.id) }) // a bad page excuses nothing
		return strings.HasPrefix(record.Waiting, treasury.HeldPrefix)
	})
}

// sighting is a request that is reviewed, or that a closure may hold, in the latest honest state that had it open.
type sighting struct {
	epoch, rules uint64
	held         bool
}

// noteHeldByReview follows which reviewed requests are held, as for funds, and which others are for their address in a
// closing wallet. A close, or a vote to cancel all that is held, takes those too. It also notes which requests have ended
// before the close.
func (p *process) noteHeldByReview(t *treasury.Treasury) {
	w := p.w
	if !w.closes() && (!w.hasControls() && !w.closesWallets() || !w.fearsTheft() || !w.cancels()) {
		return
	}
	p.peek(func() {
		epoch := t.Summary().Epoch
		for _, r := range w.clients.requests {
			if r.status.Final() || epoch < r.seen.epoch {
				continue
			}
			if len(r.pauses) == 0 && !r.forbidden && !w.reviewed(r) && !r.seen.held && !w.heldByClosure(r, []*process{p}) {
				continue
			}
			record, _ := t.Lookup(r.requester, r.id) // a bad page excuses nothing
			if record.Status == request.Refused {
				r.endedOpen = r.endedOpen || !t.Closed()
			} else if record.Amount > w.group.Charter.Policy.ReviewAbove {
				r.seen = sighting{epoch, t.RulesVersion(), strings.HasPrefix(record.Waiting, treasury.HeldPrefix)}
			} else if record.Status != request.Unknown {
				r.seen = sighting{epoch, t.RulesVersion(), w.heldByClosure(r, []*process{p})}
			}
		}
	})
}

// mayCancelAsHeld reports whether a close, or a vote to cancel all that is held, can have taken a request.
func (w *world) mayCancelAsHeld(teller *treasury.Treasury, r *withdrawal) bool {
	if w.closes() && teller != nil && teller.Closed() && !r.endedOpen && (len(r.pauses) > 0 || r.forbidden || r.seen.held) {
		return true
	}
	votes := w.clients.cancelled
	if len(r.pauses) > 0 {
		return len(votes) > 0
	}
	w.count("control: cancelled as held, without a pause")
	return r.treasury == 0 && r.seen.held && slices.Contains(votes, r.seen.rules)
}

// controlled reports whether a cancel or a review is why promise 5 doesn't cover a request now.
func (w *world) controlled(r *withdrawal) bool {
	return w.hasControls() && (r.status == request.Pending || r.status == request.Refused || w.heldAfterReview(r))
}
