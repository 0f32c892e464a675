package salvage_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
	"quorate/internal/ops/succession/salvage"
)

// The move may have brought the coin from treasury 1. Only the command asks the approver about that.
func TestABareReleaseSweepsNoMovedCoinOutOfARetiredTreasury0(t *testing.T) {
	knownbug.Expect(t, "the coin is swept")
	g := noLongerScreening()
	g.vote(charter.Change{Action: charter.Resume, Treasury: charter.Group})
	g.vote(charter.Change{Action: charter.Retire, Successor: bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)})
	moved := paidBy(ledger.Predecessor, 0)
	moved.Treasury = 0
	g.Deliver(moved)
	require.True(t, g.Settle(1000))
	before := g.Summary()
	require.Equal(t, oneDeposit.Amount, before.Frozen)
	g.release(0)
	require.True(t, g.Settle(1000))
	require.Equal(t, before.Totals.Paid, g.Summary().Totals.Paid, "the coin is swept")
}

// No treasury screens any more, so nothing demands that the successor does. It can't resume while the old group has a coin that could pay.
func TestNoMoveFundsASuccessorThatALateMoveWouldKeepFromResuming(t *testing.T) {
	knownbug.Expect(t, "the move can be signed, though 1 uncleared deposits stay behind")
	g := noLongerScreening()
	plain := *g.Policy()
	plain.ScreenDeposits, plain.ReviewAbove, plain.Approvals = false, 1e6, 1
	g.vote(charter.Change{Action: charter.SetPolicy, Policy: &plain, Informed: true, EndsScreening: true})
	late := paidBy(ledger.Predecessor, 0)
	m := g.mover(t, charter.FromFolders, true, late).toUnscreened(t, g, late)

	own := salvage.Coin{Coin: bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 1e6}}
	move := must(salvage.NewMove(m.old.Founding(), m.successor, 2))
	require.NoError(t, move.Choose(t.Context(), (&purse{coins: []salvage.Coin{own, oneDeposit}}).unspent))
	refusal := errors.Join(move.KeepApart(&m.screening), move.CheckApart(&m.screening, m.successor))
	if left := move.LeftBehind(); refusal == nil && left != nil {
		t.Errorf("the move can be signed, though %v", left)
	}
}

// Only treasury 1 screens, and so does its heir. An operator with no folder can't know that, nor that the coin was released.
func TestAnOperatorWithNoFolderCanHelpToMoveWhereOnlyAFurtherTreasuryScreens(t *testing.T) {
	knownbug.Expect(t, "(?s)whoever begins, the one with no folder refuses.*mixes the deposit.*stay behind")
	g, late := newGroup(latest), paidBy(ledger.Outside, 0)
	screens := g.Group.Charter.Policy
	screens.ScreenDeposits = true
	screens.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	g.Create(1, &screens)
	g.vote(charter.Change{Action: charter.Close, Treasury: charter.Group})
	g.Deliver(late)
	require.True(t, g.Settle(1000))
	g.release(1)
	require.True(t, g.Settle(1000))
	original := g.mover(t, "", true, late).toUnscreened(t, g, late)
	none := &mover{original.old, original.successor, salvage.UnknownScreening(original.old, original.successor)}
	none.screening.ScreenAll()
	none.reading(t, late)

	_, signing := none.review(t, original.begin(t))
	move := must(salvage.NewMove(none.old.Founding(), none.successor, 2))
	require.NoError(t, move.Choose(t.Context(), (&purse{coins: []salvage.Coin{oneDeposit}}).unspent))
	if beginning := move.KeepApart(&none.screening); signing != nil && beginning != nil {
		t.Errorf("whoever begins, the one with no folder refuses:\n%v\n%v", signing, beginning)
	}
}

// toUnscreened gives a mover with a trusted original a successor whose charter lacks screen_deposits.
func (m *mover) toUnscreened(t *testing.T, g *group, d ledger.Deposit) *mover {
	m.successor.Policy.ScreenDeposits = false
	m.screening = must(salvage.ReadScreening(g.Remains(), m.successor))
	m.screening.TrustFolder()
	return m.reading(t, d)
}

// The first move went to a later group that screens, which may have sent the deposit back. No directory lists that at the second.
func TestNoMoveListsADepositThatAnEarlierMoveCalledUncleared(t *testing.T) {
	knownbug.Expect(t, "the second list has it")
	g, whileDead := newGroup(latest), ledger.Deposit{Coins: []bitcoin.Coin{oneDeposit.Coin}}
	direct, later := *g.Group.Charter, *g.Group.Charter
	later.Policy.ScreenDeposits = true
	require.Empty(t, g.credits(t, must(salvage.ReadScreening(g.Remains(), &direct, &later)), whileDead))
	require.Empty(t, g.credits(t, must(salvage.ReadScreening(g.Remains(), &direct)), whileDead), "the second list has it")
}
