package succession

import (
	"slices"
	"strings"

	"quorate/internal/identity/charter"
)

// EarlierGroup is one that a charter names among its predecessors.
type EarlierGroup struct {
	Address string
	// LastWallet is the number of the wallet that it ended with. A group begins none once it has closed or been salvaged.
	LastWallet int
}

// EarlierGroups returns the groups before c, the latest first. listed returns the charter with an address, or nil.
//
// A charter names each group, then that group's later wallets, and then its predecessor, all in one list. So it takes a group's
// own charter to tell where its wallets end. Without that, each of them counts as a group.
func EarlierGroups(c *charter.Charter, listed func(address string) *charter.Charter) (groups []EarlierGroup) {
	named := strings.Fields(c.Predecessor.Lineage())
	for len(named) > 0 {
		g, rest := EarlierGroup{Address: named[0]}, named[1:]
		if old := listed(g.Address); old != nil {
			before := old.Predecessor.Address
			for len(rest) > 0 && rest[0] != before && listed(rest[0]) == nil {
				g.LastWallet, rest = g.LastWallet+1, rest[1:]
			}
			seen := slices.ContainsFunc(groups, func(later EarlierGroup) bool { return later.Address == before })
			if old.IsSuccessor() && !seen && !slices.Contains(rest, before) { // a charter of release 0.5.0 names only its predecessor
				rest = append(rest, before)
			}
		}
		groups, named = append(groups, g), rest
	}
	return groups
}

// IsShownBy reports whether a committee of the group, which may be nil, has all its wallets.
func (g EarlierGroup) IsShownBy(known *charter.Committee) bool {
	return known != nil && known.Wallet().Number() >= g.LastWallet
}
