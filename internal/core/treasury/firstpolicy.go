package treasury

import (
	"sort"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A treasury's history has each policy but its first. That is in the charter, in the vote that created the treasury, or in
// a handover. The group keeps no handover, so from plan 6 on an inherited policy gets a page when it is replaced.

func firstPolicyKey(n uint32) paged.Key { return ownKey(spaceBooks, partFirstPolicies, n) }

func (t *Treasury) inheritedTreasury(n uint32) bool {
	return n > 0 && n < t.charter.Predecessor.Treasuries
}

// keepFirstPolicy comes between the record of a change of policy and its effect.
func (t *Treasury) keepFirstPolicy(n uint32, book *rules.Book) {
	if !t.group().since(6) || !t.inheritedTreasury(n) {
		return
	}
	for place := book.Changes(); place > 0; place-- {
		if m, _ := t.first().readHistory(n, place-1); m.Change.Action == charter.SetPolicy && !m.Voided {
			return
		}
	}
	t.store.Set(firstPolicyKey(n), book.Policy().Append(nil))
}

// FirstPolicy returns the policy that a treasury after the first began with. It returns nil for an inherited one that
// has not been replaced under plan 6 or later.
func (t *Treasury) FirstPolicy(n uint32) (p *charter.Policy, err error) {
	defer paged.Catch(&err)
	if t.inheritedTreasury(n) {
		t.store.ReadIfAny(firstPolicyKey(n), func(r *codec.Reader) { p = charter.ReadPolicy(r) })
		return p, nil
	}
	changes := int(t.group().roster.rules.Peek().Changes())
	nextCreation := func(place int) *charter.Creation {
		for ; place < changes; place++ {
			if m, _ := t.first().readHistory(charter.Group, uint64(place)); m.Change.Creates != nil && !m.Voided {
				return m.Change.Creates
			}
		}
		return nil
	}
	c := nextCreation(sort.Search(changes, func(place int) bool {
		c := nextCreation(place)
		return c == nil || n < c.First+uint32(c.Len())
	}))
	if c != nil && n >= c.First {
		p = c.Policy(int(n - c.First))
	}
	return p, nil
}
