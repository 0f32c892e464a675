package admin

import (
	"context"
	"slices"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// shown is the treasury that the page shows in full. Whatever the page says of that one comes from here: the
// charter's address and the health's figures look like the group's, but are treasury 0's.
type shown struct {
	Number  uint32
	Name    string            // as --treasury takes it
	Address string            // empty unless the group has answered, and the treasury is open
	Summary *treasury.Summary // nil if the signer has none at hand
	Rules   treasury.Rules    // zero unless the group has answered
}

// choose sets the treasury to show. It reports false if there is none with that number.
func (g *groupDetail) choose(number string) bool {
	n, ok := request.ParseTreasury(number)
	exists := n < max(g.Overview.Treasuries, 1)
	if !ok || n == request.All || !exists && g.HasTreasury() {
		return false
	}
	if g.Shown = (shown{Number: n, Name: g.Name}); g.OneOfSeveral() {
		g.Shown.Name += "." + request.FormatTreasury(n)
	}
	if g.Signer == nil {
		return true
	}
	g.Charter = g.Signer.Charter()
	if n == 0 && g.HasTreasury() {
		g.Shown.Summary = new(g.Summary)
	}
	return true
}

// confirm takes what the group has answered. Only then is there an address to show: a signer that is cut off may have
// missed a new wallet, or the treasury's end.
func (g *groupDetail) confirm(row treasuryRow) {
	g.Shown.Rules, g.Shown.Summary = row.Rules, &row.Summary
	if !row.Rules.Closed {
		g.Shown.Address = g.Signer.Committee().Wallet().Of(row.Number, false).Address()
	}
}

// OneOfSeveral reports whether the page must say which treasury it means.
func (g *groupDetail) OneOfSeveral() bool { return g.Shown.Number > 0 || g.Overview.Treasuries > 1 }

// narrowHealth leaves only the stalls that hold up the shown treasury.
func (g *groupDetail) narrowHealth(ctx context.Context) {
	n := g.Shown.Number
	g.Health = g.Of(n, func() (own []replica.Stall) {
		if g.HasTreasury() {
			own, _ = g.Signer.TreasuryStalls(ctx, n) // the read of the rules fails too, and says why
		}
		for _, lack := range g.Lacks {
			if lack.Lowest == n && lack.Cause == replica.NoCoins {
				own = append(own, lack.Stall)
			}
		}
		return own
	})
	g.Lacks = slices.DeleteFunc(slices.Clone(g.Lacks), func(l replica.Lack) bool { return l.Lowest == n && l.Count == 1 })
	g.Paused = g.Paused || g.Overview.GroupPaused
}

// vote is a change that waits for approvals.
type vote struct {
	treasury.PendingChange
	OfGroup bool
}

// Votes returns those that would reach the shown treasury.
func (g *groupDetail) Votes() (votes []vote) {
	for _, change := range g.Others.Group.Pending {
		votes = append(votes, vote{change, true})
	}
	for _, change := range g.Shown.Rules.Pending {
		votes = append(votes, vote{change, false})
	}
	return votes
}
