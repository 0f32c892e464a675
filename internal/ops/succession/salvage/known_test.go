package salvage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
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
