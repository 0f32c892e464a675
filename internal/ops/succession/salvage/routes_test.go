package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// A successor's treasury can have a frozen coin though its policy no longer screens. Its heir begins with that policy.
func TestAFrozenCoinOfATreasuryThatNoLongerScreensMovesToTreasury0(t *testing.T) {
	old := chartertest.New(2, 3)
	successor := chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor = treasury.Version, charter.Predecessor{Address: old.Charter.Address(), Salvage: charter.FromFolders, Treasuries: 2}
	}).Charter
	successor.Policy.ScreenDeposits = true
	frozen := Coin{Coin: bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 1e6}, Treasury: 1}
	s := Screening{
		screens: []bool{true, true}, byFolder: []bool{true, false}, apart: map[bitcoin.Outpoint]bool{frozen.Outpoint: true}, heirUnscreened: map[uint32]bool{},
	}
	s.TrustFolder()
	m, err := NewMove(old.Committee, successor, 2)
	require.NoError(t, err)
	m.coins = []Coin{frozen}
	require.NoError(t, m.KeepApart(&s))
	require.Zero(t, m.heirOf(frozen))
	require.NoError(t, m.CheckApart(&s, successor))

	m.routes[frozen.Outpoint] = apart
	require.ErrorContains(t, m.CheckApart(&s, successor), "may not freeze it")
}
