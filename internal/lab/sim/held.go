package sim

import (
	"crypto/ed25519"
	"slices"
	"strings"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// rightlyHeld reports whether the rules keep a request from being paid, so that promise 5 doesn't cover it. The
// signers' word is not enough: a pause must have met it without its key, and the policy must give a reason.
func (w *world) rightlyHeld(r *withdrawal, signers []*process) bool {
	policy := w.rules().Policy
	if len(r.pauses) == 0 || policy == nil || r.chosen == nil {
		return false
	}
	unlisted := slices.ContainsFunc(w.unlistedKeys(policy), func(key ed25519.PublicKey) bool { return r.keys[[32]byte(key)] })
	forbidden := r.chosen.amount < policy.MinAmount || policy.MaxAmount > 0 && r.chosen.amount > policy.MaxAmount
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
