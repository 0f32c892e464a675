package treasury

import (
	"crypto/ed25519"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// A policy may list a member's identity as an approver's key or a requester's. No change of seats can edit every policy,
// so the plan takes such a key for one that the policy has dropped, and hands it on to no successor.

func (g *agreement) isVoid(key ed25519.PublicKey) bool {
	return g.has(retiredKeysVoid) && g.committee.Retired(key)
}

// errRetired passes over a batch that a retired identity has signed.
func (g *agreement) errRetired(key ed25519.PublicKey) *request.Error {
	if g.isVoid(key) {
		return ErrKeyNotListed
	}
	return nil
}

// listsKeyOf reports whether a request's key still counts.
func (a *account) listsKeyOf(r *record) bool {
	key := r.key()
	return a.rules.Lists(r.requester, key) && !a.agreed.isVoid(key[:])
}

// followSeats is a step of a wake. It holds the requests of identities that were retired since the last.
func (a *account) followSeats() {
	link, changed := a.agreed.committee.Began()
	if !changed || a.woken > link.Base || a.backlog.waiting == 0 {
		return
	}
	if a.agreed.has(retiredKeysVoid) && a.agreed.committee.HasRetired() { // the policy may have dropped the key since it sent a request
		a.sift(served[:], forKey, func(r *record) bool { return a.agreed.isVoid(new(r.key())[:]) })
	}
}

// policyToBequeath returns the policy that a successor inherits.
func (a *account) policyToBequeath() *charter.Policy {
	if !a.agreed.has(retiredKeysVoid) {
		return a.rules.Policy()
	}
	return a.agreed.committee.WithoutRetired(a.rules.Policy())
}

// checkReplacement is [charter.Committee.Check] under the running plan.
func (g *agreement) checkReplacement(p *charter.Replacement) error {
	if g.has(rotationsExpose) {
		return g.committee.Check(p)
	}
	return g.committee.CheckUnderPlan7(p)
}
