package replica

import (
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/identity/charter"
)

// owedAbility returns what the signer can sign now, and whether the plan goes by that and has it wrong.
func (r *readiness) owedAbility(s *plan.Status) (a charter.Ability, owed bool) {
	if !s.TakesAbilities {
		return a, false
	}
	a.NoLedger = !r.signing()
	if r.cfg.HasKey != nil {
		for _, w := range r.cfg.Missing(r.self, r.cfg.HasKey) {
			a.FirstWallet = w.Number() + 1
		}
	}
	return a, a != s.Members[r.self].Ability
}

// ownApprovals returns what the signer's next block says in its own name.
func (r *running) ownApprovals(now time.Time) []*charter.Approval {
	own := r.pauseAfterMove(now)
	if ability, owed := r.readiness.owedAbility(r.plan.Status()); owed {
		if word, err := r.cfg.Approve(r.cfg.Identity, ability.Envelope(), now); r.OK(err) {
			own = append(own, word)
		}
	}
	return own
}
