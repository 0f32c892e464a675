package charter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func closing(below int) *charter.Replacement {
	return &charter.Replacement{Closes: charter.Closure{Below: below}, WriteOff: 700}
}

// closedBelow gives the link the height that the plan would.
func closedBelow(g *chartertest.Group, below int) *chartertest.Group {
	t := g.Committee.Link(closing(below))
	t.Era, t.Closes.From = g.Committee.Era()+1, 900_000
	return g.After(t)
}

func TestTheChainOfErasSaysWhichWalletsAreClosed(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := closedBelow(losing(founders, 6, "hal").WithNewWallet(1).WithNewWallet(2), 1)
	c, err := founders.Committee.Follow(g.Committee.Chain())
	require.NoError(t, err)
	require.True(t, c.CameBy(closing(1)))
	require.False(t, c.CameBy(closing(2)))
	require.Empty(t, c.Shortfall())
	require.ErrorContains(t, c.CheckOpen(0), "wallet 0 is closed")
	require.NoError(t, c.CheckOpen(1))
	require.Equal(t, []charter.Closure{{Below: 1, From: 900_000}}, g.WithNewWallet(3).Committee.Closures())
	require.Equal(t, 1, g.WithNewWallet(3).Committee.Open())

	r := codec.NewReader(closing(2).Append(nil))
	require.Equal(t, closing(2), charter.ReadReplacement(r))
	require.NoError(t, r.Close())
}

func TestEachBadClosureHasItsReason(t *testing.T) {
	g := closedBelow(chartertest.New(5, 7).WithNewWallet(1).WithNewWallet(2), 1)
	withCard, dated, negative, bare := closing(2), closing(2), closing(2), g.NewWallet(3)
	withCard.Staying, dated.Closes.From, negative.WriteOff, bare.WriteOff = bare.Staying, 5, -1, 1
	for p, reason := range map[*charter.Replacement]string{
		closing(1): "closed already", closing(3): "the present one", closing(4): "no wallet 3",
		withCard: "no new wallet", dated: "names only the wallet", negative: "from 0 to all", bare: "only with the closing",
	} {
		require.ErrorContains(t, g.Committee.Check(p), reason)
	}
	require.NoError(t, g.Committee.Check(closing(2)))
}
