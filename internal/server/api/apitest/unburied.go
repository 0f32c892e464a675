package apitest

import "quorate/internal/core/ledger"

// Unburied returns [Group.Node], as of the group's present position.
func (g *Group) Unburied() (*ledger.Unburied, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Node.Load() == nil {
		return nil, nil
	}
	node := *g.Node.Load()
	node.Position = g.treasury.Position()
	return &node, nil
}
