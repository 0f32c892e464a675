package sim

import (
	"crypto/ed25519"
	"slices"
	"strings"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// rightlyHeld reports whether the rules keep a request from being paid, so that promise 5 doesn't cover it. The
// signers' word is not enough: the policy must forbid it, or else a pause must have met it without its key.
func (w *world) rightlyHeld(r *withdrawal, signers []*process) bool {
	if w.heldByClosure(r, signers) {
		return true
	}
	policy := w.rules().Policy
	if policy == nil || r.chosen == nil {
		return false
	}
	forbidden := forbids(policy, r.chosen)
	if !forbidden && len(r.pauses) == 0 {
		return false
	}
	unlisted := slices.ContainsFunc(w.unlistedKeys(policy), func(key ed25519.PublicKey) bool { return r.keys[[32]byte(key)] })
	return !slices.ContainsFunc(signers, func(p *process) bool {
		t := p.replica.Treasury()
		if t == nil {
			return true
		}
		record, _ := t.Lookup(r.requester, r.id) // a bad page excuses nothing
		if strings.HasPrefix(record.Waiting, treasury.ReturningPrefix) {
			// A shorter window passes within the limit.
			return !strings.Contains(record.Waiting, string(request.CodeVolumeLimit)) || policy.VolumeWindow <= resumeLimit
		}
		return !strings.HasPrefix(record.Waiting, treasury.HeldPrefix) || !unlisted && !forbidden
	})
}

func forbids(policy *charter.Policy, v *version) bool {
	return v.amount < policy.MinAmount || policy.MaxAmount > 0 && v.amount > policy.MaxAmount
}

// noteForbidden marks the requests that a new policy may hold without a pause, so that a close may cancel them.
func (w *world) noteForbidden(t *treasury.Treasury) {
	if !w.closes() || t.RulesVersion() == 0 {
		return
	}
	policy := t.Rules().Policy
	for _, r := range w.clients.requests {
		if r.treasury == 0 && !r.status.Final() && slices.ContainsFunc(r.versions, func(v *version) bool { return forbids(policy, v) }) {
			r.forbidden = true
		}
	}
}
