package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

func TestAWaitForCoinsCountsOnlyOnceItHasLasted(t *testing.T) {
	var s survey
	now, waits, empty := time.Unix(1000, 0), Stall{NoCoins, "coins"}, Stall{NoFunds, emptyReason}
	expect := func(after time.Duration, want ...Lack) {
		t.Helper()
		s.changed = true
		if s.count(now.Add(after)); !slices.Equal(s.lacks, want) {
			t.Errorf("after %v: %v, want %v", after, s.lacks, want)
		}
	}
	s.note(9, finding{Stall: empty})
	s.note(4, finding{Stall: empty})
	s.note(7, finding{waits, now.Add(time.Second), 1, time.Time{}})
	s.note(7, finding{waits, now.Add(2 * time.Second), 2, time.Time{}}) // it has planned a template
	s.note(7, finding{waits, now.Add(3 * time.Second), 2, time.Time{}})
	expect(time.Second, Lack{empty, 4, 2})
	require.Empty(t, s.coinStall(now.Add(time.Second), 7))
	require.Equal(t, []Stall{waits}, s.coinStall(now.Add(2*time.Second), 7), "that treasury's own health has it too")
	s.note(4, finding{})
	expect(2*time.Second, Lack{waits, 7, 1}, Lack{empty, 9, 1})
	if !s.ripens.IsZero() {
		t.Error("an idle group would be woken again")
	}
}

func TestASurveyAfterARestartFindsIdleTreasuriesThatLackFundsOrVolume(t *testing.T) {
	const refusing, limited, empty = 5, 6, 2500
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6))
	w.ConfirmAfter = 5
	policy := *w.Policy()
	policy.VolumeLimit, policy.VolumeWindow, policy.MinAmount = 100_000, time.Hour, 10_000
	w.Create(3000, &policy)
	w.DepositTo(refusing, 30_000)
	w.DepositTo(limited, 1e6)
	ask := func(n uint32, id int, amount bitcoin.Amount) {
		for range 3 {
			w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(id), Script: treasurytest.Payee, Amount: amount})
			w.Step()
		}
	}
	for id := range refusalRun {
		ask(refusing, id, 50_000)
	}
	ask(limited, 0, 95_000)
	ask(empty, 0, 50_000)
	require.True(t, w.Settle(100))
	require.NoError(t, w.Flush(nil))
	w.Reopen()

	var s survey
	next, runner := w.Time(), plantest.Runner(t, w)
	expect := func(until time.Duration, count int) {
		t.Helper()
		for steps := 0; !next.IsZero() && next.Before(w.Time().Add(until)); steps++ {
			require.Less(t, steps, 200)
			next = s.step(next, runner, examiner{330, time.Second})
		}
		require.Len(t, s.lacks, 1)
		require.Equal(t, []any{NoFunds, uint32(refusing), count}, []any{s.lacks[0].Cause, s.lacks[0].Lowest, s.lacks[0].Count})
	}
	expect(time.Minute, 3)
	expect(2*time.Hour, 2)
	require.Zero(t, next)
}

func TestATreasuryThatTurnsRequestsAwayWithoutARecordIsStalledUntilItWouldNot(t *testing.T) {
	const dry, empty, dear = 1, 2, 3
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6))
	policy := *w.Policy()
	policy.RetryIfShort = true
	w.Create(3, &policy)
	w.DepositTo(dry, 400_000)
	for range 100 {
		w.DepositTo(dear, 50_000)
	}
	w.FeeRate = 200
	for n, ids := range map[uint32]int{dry: refusalRun, empty: 1, dear: refusalRun} {
		for id := range 3 * ids {
			w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(id / 3), Script: treasurytest.Payee, Amount: 500_000})
			w.Step()
		}
	}
	require.Zero(t, w.Requests())
	examine := func(n uint32) (f finding) {
		require.NoError(t, plantest.Runner(t, w).ReadNow(func(v *plan.View) error {
			f = examiner{330, time.Second}.examine(w.Time(), v, n)
			stalls, err := stallsOf(w.Time(), v, n, 330)
			require.Equal(t, f.Cause != "", slices.Contains(stalls, f.Stall))
			return err
		}))
		return f
	}
	for n, words := range map[uint32]string{dry: "for a lack of funds", empty: "the smallest amount", dear: "for their fees"} {
		f := examine(n)
		require.Equal(t, NoFunds, f.Cause)
		require.Contains(t, f.Reason, words)
		require.Equal(t, n == dear, !f.lapses.IsZero(), "no epoch wakes a treasury when fees fall")
	}
	w.FeeRate = 2
	w.DepositTo(dry, 1e6)
	w.Step()
	w.Settle(10)
	require.Zero(t, examine(dry))
	require.Zero(t, examine(dear))
}

func TestADryTreasuryIsStalledThoughItsRequestsAreReviewed(t *testing.T) {
	const small, reviewed = 100_000, 2_000_000
	for name, c := range map[string]struct {
		amounts []bitcoin.Amount // in turn
		quiet   int              // after so many requests, one more shows the lack
		words   string
	}{
		"every fifth": {[]bitcoin.Amount{small, small, small, small, reviewed}, 11, "turned away for a lack of funds"},
		"all":         {[]bitcoin.Amount{reviewed}, refusalRun - 1, "10 requests are held for a lack of funds"},
	} {
		t.Run(name, func(t *testing.T) {
			w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6))
			w.ConfirmAfter = 5
			policy := *w.Policy()
			policy.RetryIfShort, policy.ReviewAbove, policy.Delay = true, 1e6, time.Second
			w.Create(1, &policy)
			w.DepositTo(1, 20_000)
			examine := func() (f finding) {
				require.NoError(t, plantest.Runner(t, w).ReadNow(func(v *plan.View) error {
					f = examiner{330, time.Second}.examine(w.Time(), v, 1)
					return nil
				}))
				return f
			}
			for id := range c.quiet + 1 {
				require.Zero(t, examine())
				for range 3 {
					w.Send(request.Withdrawal{Treasury: 1, ID: fmt.Sprint(id), Script: treasurytest.Payee, Amount: c.amounts[id%len(c.amounts)]})
					w.Step()
				}
				if id%5 == 1 || id == c.quiet { // so some are turned away during a review, and some after it
					for end := w.Time().Add(3 * time.Second); w.Time().Before(end); {
						w.Step()
					}
				}
			}
			require.Equal(t, NoFunds, examine().Cause)
			require.Contains(t, examine().Reason, c.words)
			w.DepositTo(1, 1e8)
			w.Step()
			require.True(t, w.Settle(100))
			require.Zero(t, examine())
		})
	}
}

func TestATreasuryWhoseLineIsFullSaysThatItTurnsRequestsAway(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6))
	policy := *w.Policy()
	policy.ReviewAbove, policy.Approvals = 10_000, 2
	w.Create(1, &policy)
	w.DepositTo(1, 1e6)
	send := func(id int) {
		w.Send(request.Withdrawal{Treasury: 1, ID: fmt.Sprint(id), Script: treasurytest.Payee, Amount: 20_000})
	}
	examine := func() (f finding) {
		require.NoError(t, plantest.Runner(t, w).ReadNow(func(v *plan.View) error {
			f = examiner{330, time.Second}.examine(w.Time(), v, 1)
			stalls, err := stallsOf(w.Time(), v, 1, 330)
			require.Equal(t, f.Cause != "", slices.Contains(stalls, f.Stall))
			return err
		}))
		return f
	}
	for id := 1; id < treasury.MaxInReview; id++ {
		send(id)
		if id%1024 == 1023 {
			w.Step()
		}
	}
	require.Zero(t, examine())
	send(0)
	send(-1)
	require.Equal(t, request.CodeUndecided, w.Step().Answers[0][1].Err.Code)
	require.Equal(t, LineFull, examine().Cause)

	w.Send(request.Withdrawal{Treasury: 1, ID: "1", Cancel: true})
	w.Step()
	require.Zero(t, examine())
}
