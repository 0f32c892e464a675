package sim

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

// hasRejections reports whether operators also reject requests. That is so in the last tenth of the seeds with controls.
func (w *world) hasRejections() bool { return w.hasControls() && w.Seed%1e6 >= 900_000 }

// raceRejections has some operators reject a request, which is most often pending, while others approve it.
// They may be too few, and one may say it twice.
func (w *world) raceRejections() {
	v := pick(w, w.recent().versions...)
	if i := slices.IndexFunc(w.clients.requests, func(r *withdrawal) bool { return r.status == request.Pending }); i >= 0 && !w.oneIn(4) {
		v = w.clients.requests[i].chosen
	}
	for range 1 + w.rng.IntN(3*w.group.Charter.WeakQuorum()) {
		member := w.rng.IntN(w.group.Charter.Size())
		w.after(w.upTo(w.rounds(2)), func() { w.reject(v, member) })
	}
	w.after(w.upTo(w.rounds(3)), func() { w.approveAny(v) })
}

func (w *world) reject(v *version, member int) {
	var body request.Body
	body.AddRejection(chartertest.RequesterName, v.id, bitcoin.FormatAddress(bitcoin.Regtest, v.script), v.amount, w.reasonOf(member))
	if v.rejecters == nil {
		v.rejecters = map[*version]order.Set{}
	}
	v.rejecters[v] = v.rejecters[v].With(member)
	w.decide(v, w.group.Keys[member].Identity, &body, func(_ *node, a request.Answer) {
		if a.Err == nil && a.Status > request.Pending && a.Status != request.Refused {
			w.count("control: rejection too late")
		}
	})
}

func (w *world) reasonOf(member int) string {
	return "no, says " + w.group.Charter.Members[member].Name
}

// checkRejections holds those that a signer tells of against what operators have sent, and against what others have told.
func (w *world) checkRejections(n *node, v *version, record request.Record) {
	if v.rejections == nil && record.Rejections == nil || record.Status == request.Pending {
		return
	}
	var by order.Set
	needed := w.group.Charter.WeakQuorum()
	if w.screensDeposits() { // the operators are then listed approvers
		needed = 1
	}
	for member := range v.rejecters[v].All() {
		if slices.ContainsFunc(record.Rejections, func(no request.Rejection) bool { return no.Reason == w.reasonOf(member) }) {
			by = by.With(member)
		}
	}
	switch {
	case by.Len() != len(record.Rejections), by.Len() < needed, record.Refusal != request.CodeCancelled:
		w.fail("rejection: %v says that %s is %v, with %q, though %d operators rejected it", n, v.id, record.Status, record.Rejections, v.rejecters[v].Len())
	case !w.reviewed(v.withdrawal), v.status > request.Pending && v.rejections == nil:
		w.fail("rejection: %v says that %s is rejected, though it was not pending", n, v.id)
	case v.rejections == nil:
		w.count("control: rejected")
		v.rejections = record.Rejections
	case !slices.Equal(v.rejections, record.Rejections):
		w.fail("rejection: %v gives %s the rejections %q, after %q", n, v.id, record.Rejections, v.rejections)
	}
}
