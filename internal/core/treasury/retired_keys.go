package treasury

import (
	"crypto/ed25519"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// A policy may list a member's identity as an approver's key or a requester's. No change of seats can edit every policy,
// so the plan overlooks such an entry once the identity is retired.

const (
	// retiredKeysVoid: an identity that has lost its seat has no role in any policy.
	retiredKeysVoid rule = 8

	// rotationsExpose: every change of a seat's identity counts its wallet keys as exposed, whatever the newcomer's name.
	rotationsExpose rule = 8
)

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

// checkReplacement is [charter.Committee.Check] under the running plan.
func (g *agreement) checkReplacement(p *charter.Replacement) error {
	if g.has(rotationsExpose) {
		return g.committee.Check(p)
	}
	return g.committee.CheckUnderPlan7(p)
}
