package replica

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestTheSurveyFindsTheOldestFrozenDepositAmongOthersThatAreReleased(t *testing.T) {
	approver := chartertest.Key("ann").Public().(ed25519.PublicKey)
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6), func(c *charter.Charter) {
		c.PlanVersion, c.Policy.ScreenDeposits, c.Policy.Approvers = treasury.Version, true, []charter.Approver{{Name: "ann", Key: approver}}
	})
	w.Create(1, w.Policy())
	runner := plantest.Runner(t, w)
	freeze := func(n uint32, count int) (release []request.Withdrawal, at time.Time) {
		var last bitcoin.Coin
		for range count {
			last = w.DepositTo(n, 50_000)
			release = append(release, request.Withdrawal{Treasury: n, ID: last.Text(), Release: true})
		}
		for range 2000 / treasurytest.EpochMillis { // so that the next has a later time
			w.Step()
		}
		a, err := w.Account(n)
		require.NoError(t, err)
		found, err := a.FindScreened(last.Outpoint)
		require.NoError(t, err)
		return release, found[0].ConfirmedAt.UTC()
	}
	release := func(items []request.Withdrawal) {
		in := w.Next()
		in[0].Payload.Batches = []*request.Batch{{Key: [32]byte(approver), Items: items}}
		w.Run(in)
		require.True(t, w.Settle(1000))
	}
	var running survey
	expect := func(want time.Time) {
		t.Helper()
		for _, s := range []*survey{&running, {}} { // the second is a signer's that has just started
			for next, steps := w.Time(), 0; !next.IsZero(); steps++ {
				require.Less(t, steps, 100)
				next = s.step(next, runner, examiner{330, time.Second})
			}
			require.Equal(t, want, s.frozen.earliest())
		}
	}
	expect(time.Time{})
	many, first := freeze(0, 700)
	elsewhere, second := freeze(1, 1)
	flagged, third := freeze(0, 1)
	later, _ := freeze(0, 3)
	require.True(t, first.Before(second) && second.Before(third))
	expect(first)
	release(append(many, later...))
	expect(second)
	release(elsewhere)
	expect(third)
	release(flagged)
	expect(time.Time{})
}
