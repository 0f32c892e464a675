package salvage_test

import (
	"context"
	"crypto/ed25519"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

// A signer with no folder learns of screening only from the charters. Otherwise it would list frozen deposits as ones to credit.
func TestASuccessorsCharterMustShowThatAFurtherTreasuryScreens(t *testing.T) {
	g := newGroup(latest)
	old, policy := g.Group.Charter, g.Group.Charter.Policy
	policy.ScreenDeposits = true
	policy.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	g.Create(1, &policy)

	for _, screens := range []bool{false, true} {
		successor := *old
		successor.Predecessor.Salvage, successor.Policy.ScreenDeposits = charter.FromFolders, screens
		known := must(salvage.ReadScreening(g.Remains(), &successor))
		err := new(salvage.Move).CheckApart(&known, &successor)
		if screens {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "lacks screen_deposits")
		}
		unknown := salvage.UnknownScreening(old, &successor)
		require.Equal(t, screens, unknown.Any())
	}
}

// feed is a ledger with one entry.
type feed struct {
	ledger.Ledger
	entry ledger.Entry
}

func (f feed) Head(context.Context) (uint64, error) { return f.entry.Position, nil }

func (f feed) Follow(_ context.Context, _ ledger.Point, each func(ledger.Update) error) error {
	return each(ledger.Update{Entries: []ledger.Entry{f.entry}})
}

func TestAnOldFolderListsNoFrozenDepositOfAFurtherTreasury(t *testing.T) {
	g := newGroup(latest)
	g.Create(1, &g.Group.Charter.Policy) // the folder misses treasury 1's later vote for screen_deposits, and this deposit
	frozen := ledger.Deposit{Treasury: 1, From: ledger.Outside, Coins: []bitcoin.Coin{{Amount: 1e6}}}

	old := *g.Group.Charter
	old.Opening.Position = 0
	successor := old
	successor.Policy.ScreenDeposits = true
	known := must(salvage.ReadScreening(g.Remains(), &successor))
	chain := feed{entry: ledger.Entry{Position: 1, Deposits: []ledger.Deposit{frozen}}}
	require.Zero(t, must(salvage.WriteDeposits(t.Context(), io.Discard, chain, old.Founding(), &known)), "the list has a frozen deposit")
}

func TestALateDepositToAClosedWalletIsUnclearedAndNeverListedToCredit(t *testing.T) {
	g := chartertest.New(5, 7).WithNewWallet(0)
	g = g.After(charter.Transition{Era: g.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 1}})
	late := ledger.Deposit{From: ledger.Outside, Coins: []bitcoin.Coin{{Amount: 1e6}}}
	chain := feed{entry: ledger.Entry{Position: 1, Deposits: []ledger.Deposit{late}}}
	require.Zero(t, must(salvage.WriteDeposits(t.Context(), io.Discard, chain, g.Committee, new(salvage.Screening))))

	successor := *g.Charter
	successor.Policy.ScreenDeposits = true
	unknown := salvage.UnknownScreening(g.Charter, &successor)
	require.NoError(t, unknown.ReadLedger(t.Context(), &group{empty: true}, chain, g.Charter))
	require.Equal(t, 1, must(new(salvage.Move).WriteFrozen(io.Discard, &unknown)))
}
