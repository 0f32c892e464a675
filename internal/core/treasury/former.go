package treasury

import (
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

// FormerRequesters returns the name of each key that has stopped being a requester's in a treasury, whose rules have
// that version now. It loads no treasury.
func (t *Treasury) FormerRequesters(n uint32, version uint64) (_ map[[32]byte]string, err error) {
	if version == 0 && t.charter.Predecessor.Address == "" { // it has had only one policy
		return map[[32]byte]string{}, nil
	}
	if cached := t.accounts.find(n); cached != nil {
		return cached.rules.Former(), nil
	}
	defer paged.Catch(&err)
	return rules.SavedFormer(t.store, spaceRules, t.charter, n), nil
}
