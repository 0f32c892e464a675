package bitcoin

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

func TestAFrozenDepositGoesBackThroughAReorganisationAndAnotherIsReleased(t *testing.T) {
	w := start(t)
	policy := w.Charter.Policy
	policy.ScreenDeposits = true
	policy.Approvers = []charter.Approver{{Name: "desk", Key: w.Client.PublicKey()}}
	w.enact(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	before, err := w.Client.Balance(w.ctx)
	w.must(err)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 42)), wire.NewTxOut(2*coin, w.Script(0, 43)))
	w.prints("in 2 deposits", "balance")
	require.Contains(t, w.page(), "BTC lie in 2 frozen deposits")
	list, err := w.Client.Screened(w.ctx, 0, 0)
	w.must(err)
	tainted, clean := list.Screened[0], list.Screened[1]

	w.vote("frozen", "return", tainted.Coin, "--to", regtest.Withdrawals("sender", 1)[0].Address)
	w.awaitMempoolOf(1)
	w.mine(depth - 1)
	w.must(w.chain.Reorganise(w.ctx, depth-1))
	w.awaitMempoolOf(1)
	w.prints("\treturning\t", "frozen", "list")
	w.mine(depth)
	w.prints("\treturned\t", "frozen", "list", "--all")
	_, err = w.Client.Release(w.ctx, tainted.Coin)
	require.ErrorContains(t, err, "too_late")
	_, err = w.Client.Release(w.ctx, clean.Coin)
	w.must(err)
	w.pay("after")
	after, err := w.Client.Balance(w.ctx)
	w.must(err)
	require.True(t, after.Frozen == 0 && after.Balance > before.Balance+coin, "%+v after %+v", after, before)
	require.Contains(t, w.as(0, "audit"), "of frozen deposits, in 1 transactions")
}
