package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var ampleBudget = charter.MoveBudget{FeeRate: 5, Share: 1000, Daily: 100_000_000}

func moving(b charter.MoveBudget) charter.Change {
	return charter.Change{Action: charter.Move, Treasury: charter.Group, Moves: b}
}

// withOldCoins returns a group at 2 satoshis a vbyte, each of whose treasuries has these coins in wallet 0 of two.
func withOldCoins(t *testing.T, treasuries int, amounts []bitcoin.Amount, edits ...func(*charter.Charter)) (*treasurytest.World, *walletBook) {
	w := groupUnder(treasury.Version, treasuries, edits...)
	w.FeeRate = 2
	b := newWalletBook(t, w)
	for n := range uint32(treasuries) {
		for _, amount := range amounts {
			b.deposit(bitcoin.Place{Treasury: n}, amount)
		}
	}
	require.True(t, w.Settle(100))
	beginWallet(t, w, func() {}, 0)
	require.True(t, w.Settle(100))
	return w, b
}

func alike(n int, amount bitcoin.Amount) []bitcoin.Amount {
	return slices.Repeat([]bitcoin.Amount{amount}, n)
}

func oldCoins(w *treasurytest.World) uint64 { return w.Overview().Wallets[0].Coins }

func TestOldCoinsMoveAmongPaymentsLateDepositsAndNewWallets(t *testing.T) {
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 1))
		w, b := withOldCoins(t, 140, []bitcoin.Amount{900, 30_000, 2_000_000})
		carryOut(w, moving(ampleBudget))
		for change := range 2 {
			for i := range 150 {
				n, wallets := rng.Uint32N(3), len(w.Group.Committee.Wallets())
				for range 8 {
					b.deposit(bitcoin.Place{Treasury: n, Index: 7}.In(rng.IntN(wallets)), 20_000+bitcoin.Amount(rng.IntN(200_000)))
				}
				script := pickOne(rng, treasurytest.Payee, b.home(n, 0))
				w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(change, "-", i), Script: script, Amount: 10_000 + bitcoin.Amount(rng.IntN(300_000))})
				w.Step()
				if rng.IntN(8) == 0 {
					restart(w)
				}
			}
			beginWallet(t, w, func() {}, change+1)
		}
		require.True(t, w.Settle(5000))
		b.checkHoldings()
		for _, c := range b.coins {
			require.True(t, c.Wallet() == 3 || c.amount < 6000, "%d satoshis are left in wallet %d", c.amount, c.Wallet())
		}
		require.GreaterOrEqual(t, oldCoins(w), uint64(137), "a move would cost those more than their share")
		require.Equal(t, treasury.MovesAwaitCoins, w.Overview().Moves.Waits)
	}
}

func TestAVoteToMoveNeedsAnOldWalletAndASoundBudget(t *testing.T) {
	require.ErrorContains(t, groupUnder(6, 1).Objection(moving(ampleBudget)), "upgrade every signer")
	require.ErrorContains(t, groupUnder(treasury.Version, 1).Objection(moving(ampleBudget)), "only one wallet")
	w, _ := withOldCoins(t, 1, alike(3, 100_000))
	for budget, why := range map[charter.MoveBudget]string{
		{FeeRate: 5, Share: 100, Daily: 1000}:         "must cover the move of one coin",
		{FeeRate: 5, Daily: 100_000}:                  "share of a coin",
		{FeeRate: -1, Share: 100, Daily: 100_000}:     "fee rate",
		{FeeRate: 5, Share: 1 << 40, Daily: 100_000}:  "share of a coin",
		{FeeRate: 5, Share: 100, Daily: -100_000_000}: "daily fees",
	} {
		require.ErrorContains(t, w.Objection(moving(budget)), why)
		carryOut(w, moving(budget))
		require.Zero(t, w.Overview().Moves)
	}
}

func TestMovesWaitForFeesPausesAndHoldersAndCanBeStopped(t *testing.T) {
	w, b := withALostKey(t)
	left := oldCoins(w)
	idle := func(why treasury.MoveWait) {
		require.Equal(t, why, w.Overview().Moves.Waits)
		require.False(t, w.Busy())
		require.Equal(t, left, oldCoins(w))
	}
	w.FeeRate = 6
	carryOut(w, moving(ampleBudget))
	runFor(w, 30)
	idle(treasury.MovesAwaitFees)

	carryOut(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
	w.FeeRate = 5
	runFor(w, 30)
	idle(treasury.MovesPaused)

	withoutTwoHolders := func() {
		for range 30 {
			must(step(w, func(member int, _ *treasury.Payload) bool { return member != 4 && member != 5 }))
		}
	}
	withoutTwoHolders()
	w.Carry(charter.Change{Action: charter.Resume, Treasury: charter.Group})
	withoutTwoHolders()
	idle(treasury.MovesAwaitKeys)

	for oldCoins(w) == left {
		w.Step()
	}
	require.Equal(t, left-oldCoins(w), w.Overview().Moves.Unconfirmed.Coins)
	carryOut(w, moving(charter.MoveBudget{}))
	require.True(t, w.Settle(100))
	require.True(t, 0 < oldCoins(w) && oldCoins(w) < left)
	left = oldCoins(w)
	idle("")

	carryOut(w, charter.Change{Action: charter.Pause, Treasury: 1})
	carryOut(w, moving(ampleBudget))
	require.True(t, w.Settle(1000))
	for _, c := range b.coins {
		require.True(t, c.Wallet() == 1 || c.Treasury == 1)
	}
	require.Equal(t, []treasury.MoveWait{"", treasury.MovesPaused}, []treasury.MoveWait{w.First().MovesWait(), must(w.Account(1)).MovesWait()})
	require.NotZero(t, oldCoins(w))
	carryOut(w, charter.Change{Action: charter.Resume, Treasury: 1})
	require.True(t, w.Settle(1000))
	require.Zero(t, oldCoins(w))
}

// settleLater runs epochs whose clocks are so far ahead, until the group rests.
func settleLater(t *testing.T, w *treasurytest.World, ahead time.Duration) {
	for range 300 {
		must(step(w, func(_ int, p *treasury.Payload) bool {
			p.Clock += ahead.Milliseconds()
			return true
		}))
	}
	restart(w)
	require.False(t, w.Busy())
}

func TestADaysBudgetGoesToTheLargestCoinsOfAllTreasuries(t *testing.T) {
	w, b := withOldCoins(t, 200, []bitcoin.Amount{100_000, 100_000})
	for n := range uint32(10) {
		b.deposit(bitcoin.Place{Treasury: n * 20}, 50_000_000)
	}
	budget := charter.MoveBudget{FeeRate: 2, Share: 100, Daily: 20_000}
	carryOut(w, moving(budget))
	settleLater(t, w, 0)
	first := w.Overview()
	require.Equal(t, treasury.MovesAwaitBudget, first.Moves.Waits)
	require.True(t, budget.Daily-1000 < first.Moves.Spent && first.Moves.Spent <= budget.Daily)
	require.Equal(t, first.Totals.Fees, first.Moves.Fees)
	require.Less(t, first.Wallets[0].Amount, bitcoin.Amount(50_000_000))
	due, awaited := w.BlockDue(0)
	require.True(t, awaited)
	require.InDelta(t, 24, due.Sub(w.Time()).Hours(), 0.01)

	carryOut(w, moving(budget)) // another vote brings no further money
	settleLater(t, w, 23*time.Hour)
	require.Equal(t, first.Moves, w.Overview().Moves)
	settleLater(t, w, 24*time.Hour)
	second := w.Overview().Moves
	require.True(t, budget.Daily-1000 < second.Spent && second.Spent <= budget.Daily)
	require.Equal(t, first.Moves.Spent+second.Spent, second.Fees)
}

func TestMovesLeaveHalfTheVolumeLimitAndGoOnInTheNextWindow(t *testing.T) {
	w, _ := withOldCoins(t, 1, alike(1000, 50_000), limitTo(400_000, time.Hour))
	carryOut(w, moving(ampleBudget))
	settleLater(t, w, 0)
	require.InDelta(t, 199_500, int(w.Overview().Moves.Fees), 500)
	require.Equal(t, treasury.MovesAwaitVolume, w.First().MovesWait())
	due, _ := w.BlockDue(0)
	require.InDelta(t, 1, due.Sub(w.Time()).Hours(), 0.01)
	settleLater(t, w, 61*time.Minute)
	require.Zero(t, oldCoins(w))
}

func TestMovesInFlightLeaveHalfTheFundsToPayments(t *testing.T) {
	w, _ := withOldCoins(t, 2, alike(500, 50_000))
	w.ConfirmAfter = 200
	carryOut(w, moving(ampleBudget))
	runFor(w, 100)
	require.InDelta(t, 505, oldCoins(w), 5)
	require.False(t, w.Busy())
}

func TestAFrozenCoinMovesOnlyOnceItIsReleased(t *testing.T) {
	w := groupUnder(treasury.Version, 1, screening)
	c := freeze(t, w, 5_000_000)
	beginWallet(t, w, func() {}, 0)
	carryOut(w, moving(ampleBudget))
	require.True(t, w.Settle(100))
	require.Zero(t, w.Overview().Totals.Templates)
	releaseAs(w, "ann", c)
	require.True(t, w.Settle(100))
	require.Equal(t, treasury.Holding{Coins: 1, Amount: c.Amount}, w.Overview().Moves.Moved)
	require.Zero(t, oldCoins(w))
}

func TestMovesThatWaitForTheLedgerAreBounded(t *testing.T) {
	w, _ := withOldCoins(t, 1100, alike(1, 50_000))
	w.SubmitAfter, w.ConfirmAfter = 1, 1200
	carryOut(w, moving(ampleBudget))
	for range 1100 {
		planned := w.Step().Planned
		require.LessOrEqual(t, planned.To-planned.From, uint64(4))
	}
	restart(w)
	require.EqualValues(t, 1024, w.Overview().InFlight)
	require.Equal(t, treasury.MovesAwaitLedger, w.Overview().Moves.Waits)
	require.False(t, w.Busy())
}

func TestAGroupThatWasIdleMovesNoCoinThatTooFewCanSignFor(t *testing.T) {
	w, b := withALostKey(t)
	carryOut(w, moving(ampleBudget))
	require.True(t, w.Settle(1000))
	b.deposit(bitcoin.Place{Index: 7}, 90_000_000)
	for range 100 {
		must(step(w, func(member int, _ *treasury.Payload) bool { return member != 4 && member != 5 }))
		restart(w)
	}
	require.EqualValues(t, 1, oldCoins(w))
	require.False(t, w.Busy())
	require.True(t, w.Settle(100))
	require.Zero(t, oldCoins(w))
	require.Zero(t, w.Overview().Moves.Unconfirmed)
}
