package salvage_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

func TestAMoveTakesEachWalletsOwnKeys(t *testing.T) {
	founders, p, _ := moving()
	g := founders.WithNewWallet(0, 1, 2).WithNewWallet(1)
	for i := range p.coins {
		p.coins[i].Address = bitcoin.Place{Index: uint32(i % 2)}.In(i % 3).Index
	}
	successor := chartertest.New(3, 3, func(c *charter.Charter) { c.PlanVersion, c.Predecessor.Address = 5, g.Charter.Address() }).Charter
	empty := func(c *charter.Committee) *salvage.Move { return must(salvage.NewMove(c, successor, 2)) }

	whole := empty(g.Committee)
	require.NoError(t, whole.Choose(t.Context(), p.unspent))
	require.ErrorContains(t, whole.Sign(t.Context(), p.unspent, 1, g.Keys[1].Wallet), "--wallets")
	require.NoError(t, whole.Sign(t.Context(), p.unspent, 1, g.Keys[1].WalletKeys()...))
	require.NoError(t, empty(g.Committee).Read(whole.Bytes()))
	require.ErrorIs(t, empty(founders.Committee).Read(whole.Bytes()), ledger.ErrLaterWallet)

	latest := empty(g.Committee)
	require.NoError(t, latest.Choose(t.Context(), p.unspent, 2))
	for member := range 2 {
		require.NoError(t, latest.Sign(t.Context(), p.unspent, member, g.Keys[member].Wallet))
	}
	coins, _, _ := latest.Figures()
	require.Equal(t, 100, coins)
	require.True(t, latest.Complete())
}

// rotatedLedger watches one more wallet than the charter's.
type rotatedLedger struct{ *group }

func (rotatedLedger) Totals(context.Context, []byte) (ledger.Totals, error) {
	return ledger.Totals{Head: 1e6, Wallets: 1}, nil
}

func TestAHandoverNamesEveryWalletAndTheirChangeIsNoPayment(t *testing.T) {
	g := newGroup(latest)
	g.pay("a", 5000)
	founders, rotated := g.Group.Committee, g.Group.WithNewWallet(0).Committee
	g.spendElsewhere(rotated.Wallet().Script(), 9000)
	read := func(c *charter.Committee) *salvage.Payments {
		return must(salvage.ReadPayments(t.Context(), g, c, nil, func(int64) {}))
	}
	_, err := salvage.ReadPayments(t.Context(), rotatedLedger{g}, founders, nil, func(int64) {})
	require.ErrorIs(t, err, ledger.ErrLaterWallet)

	var whole, stale bytes.Buffer
	disk := g.Remains()
	must(salvage.Write(&whole, disk, read(rotated), from(nil)))
	must(salvage.Write(&stale, disk, read(founders), from(nil)))
	header := must(handover.NewReader(bytes.NewReader(whole.Bytes()))).Header
	require.Empty(t, header.Unassigned)
	require.Equal(t, rotated.Wallet().Address(), header.Earlier)
	must(salvage.Check(bytes.NewReader(whole.Bytes()), disk, read(rotated), from(nil)))
	_, err = salvage.Check(&stale, disk, read(rotated), from(nil))
	require.ErrorContains(t, err, "other wallets")

	plan := func(c *charter.Charter) { c.PlanVersion = charter.FirstSalvagePlan }
	heir := must(succession.Charter(chartertest.New(3, 3, plan).Charter, bytes.NewReader(whole.Bytes())))
	require.NoError(t, succession.CheckWallets(heir, rotated))
	require.ErrorIs(t, succession.CheckWallets(heir, founders), ledger.ErrLaterWallet)
	_, err = succession.Charter(chartertest.New(5, 7, plan, func(c *charter.Charter) { c.Members = rotated.Members() }).Charter, &whole)
	require.ErrorContains(t, err, "needs new keys")
}
