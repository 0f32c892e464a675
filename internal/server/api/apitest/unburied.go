package apitest

import "quorate/internal/core/ledger"

// Unburied returns [Group.Node], whose position counts from the group's present one.
func (g *Group) Unburied() (*ledger.Unburied, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Node.Load() == nil {
		return nil, nil
	}
	node := *g.Node.Load()
	node.Position += g.treasury.Position()
	return &node, nil
}
