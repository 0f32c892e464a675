package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func TestOnlyItsRequestWakesAPlainTreasury(t *testing.T) {
	w := worldOf(10, nil)
	w.Send(request.Withdrawal{Treasury: 7, ID: "a", Script: treasurytest.Payee, Amount: 50_000})
	w.Step()
	require.Equal(t, 1, w.Woken())
	for w.Overview().InFlight > 0 {
		w.Step()
		require.Zero(t, w.Woken())
	}
	w.DepositTo(3, 1000)
	w.Step()
	require.Zero(t, w.Woken())
	require.Equal(t, []treasury.Line{must(w.Account(3)).Line()}, w.WokenLines())

	for range 100 {
		w.DepositTo(3, 1000)
	}
	w.Step()
	require.Equal(t, 1, w.Woken(), "so many coins must be stowed")

	w.DepositTo(4, 1000)
	w.Step()
	var sum treasury.Totals
	restart(w)
	for n := range w.Treasuries() {
		totals := must(w.Account(n)).Summary().Totals
		sum.Deposited, sum.Confirmed = sum.Deposited+totals.Deposited, sum.Confirmed+totals.Confirmed
	}
	require.Equal(t, uint64(1), sum.Confirmed)
	require.Equal(t, sum.Confirmed, w.Overview().Totals.Confirmed)
	require.Equal(t, sum.Deposited, w.Overview().Totals.Deposited)
}

func TestADepositWakesATreasuryThatThenHasCoinsToMerge(t *testing.T) {
	w := worldOf(3, func(p *charter.Policy) { p.Level = charter.Level{MaxCoins: 100, MergeFeeRate: 10} })
	for range 100 {
		require.Zero(t, w.Overview().Totals.Templates)
		w.DepositTo(2, 100_000)
		w.Step()
	}
	require.Equal(t, uint64(1), w.Overview().Totals.Templates)
}

// So many wait that each one's turn in the list of work comes only after several epochs.
func TestADepositWakesATreasuryThatHoldsARequestForFunds(t *testing.T) {
	const treasuries = 100
	w := worldOf(treasuries, func(p *charter.Policy) { p.ReviewAbove, p.Delay = 10_000, time.Second })
	for n := range w.Treasuries() - 1 {
		for _, id := range []string{"a", "b"} {
			w.Send(request.Withdrawal{Treasury: n + 1, ID: id, Script: treasurytest.Payee, Amount: 900_000})
		}
	}
	for range 1000 {
		w.Step()
	}
	require.Equal(t, uint64(treasuries-1), w.Overview().Held)
	for n := range w.Treasuries() {
		w.DepositTo(n, 1_000_000)
	}
	w.Step()
	require.Zero(t, w.Overview().Held)
}
