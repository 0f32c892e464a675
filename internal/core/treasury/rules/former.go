package rules

import (
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Former returns the name of each key that the policy once listed as a requester's, and no longer does.
func (b *Book) Former() map[[32]byte]string { return b.formerUnder(b.policy) }

// SavedFormer is [Book.Former] for a treasury's book as it was last saved. It reads one page.
func SavedFormer(s *paged.Store, space byte, c *charter.Charter, treasury uint32) map[[32]byte]string {
	b := blank(s, space, c, treasury)
	return b.formerUnder(b.readPolicyPage())
}

func (b *Book) formerUnder(p *charter.Policy) map[[32]byte]string {
	names := map[[32]byte]string{}
	for key, bound := range b.keys.bound {
		names[key] = b.names[bound.name]
	}
	for _, r := range p.Requesters {
		delete(names, [32]byte(r.Key))
	}
	return names
}
