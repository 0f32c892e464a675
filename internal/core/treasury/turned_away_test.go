package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func stillTurnedAway(w *treasurytest.World) request.Code {
	return must(w.First().TurnedAway(w.Time())).Still
}

// turnAwayARun also retries each id, and then cancels it, as a back end that gives up would.
func turnAwayARun(t *testing.T, w *treasurytest.World, want request.Code, step func() treasury.Outcome, amount bitcoin.Amount) {
	for i := range treasury.ShortRun {
		require.Empty(t, stillTurnedAway(w))
		id := fmt.Sprint("away", i)
		var last request.Answer
		for range 4 {
			w.Withdraw(id, amount)
			last = step().Answers[0][0]
		}
		require.Equal(t, want, code(last))
		w.Send(request.Withdrawal{ID: id, Cancel: true})
		step()
	}
	require.NoError(t, w.Flush(nil))
	w.Reopen()
}

func TestARunThatLackedFundsShowsUntilADeposit(t *testing.T) {
	retry := func(c *charter.Charter) { c.Policy.RetryIfShort = true }
	for name, w := range map[string]*treasurytest.World{
		"on Bitcoin":    treasurytest.OnBitcoin(memstore.New().State, treasurytest.Coins(1, 400_000)),
		"with if_short": treasurytest.New(memstore.New().State, treasurytest.Coins(1, 400_000), retry, latestPlan),
	} {
		t.Run(name, func(t *testing.T) {
			w.Settle(10)
			turnAwayARun(t, w, request.CodeShortOfFunds, w.Step, 500_000)
			require.Equal(t, request.CodeShortOfFunds, stillTurnedAway(w))
			w.Deposit(1e6)
			w.Step()
			w.Settle(10)
			require.Empty(t, stillTurnedAway(w))
		})
	}
}

func TestARunThatWasTooDearShowsUntilFeesFall(t *testing.T) {
	w := smallCoins(280)
	turnAwayARun(t, w, request.CodeFeeLimit, w.Step, 1e6)
	require.Equal(t, request.CodeFeeLimit, stillTurnedAway(w))
	w.FeeRate = 20
	w.Step()
	require.Empty(t, stillTurnedAway(w))
}

func TestARunThatLackedVolumeShowsUntilTheWindowMovesOrARequestIsAccepted(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		turnAwayARun(t, c.World, request.CodeShortOfVolume, func() treasury.Outcome { return c.run(1) }, 200_000)
		require.Equal(t, request.CodeShortOfVolume, stillTurnedAway(c.World))
		require.Empty(t, must(c.First().TurnedAway(c.Time().Add(2*time.Hour))).Still)
		require.Empty(t, code(c.ask("small", 10_000)))
		require.Zero(t, must(c.First().TurnedAway(c.Time())))
	})
}

func TestPlan7KeepsNoRequestThatLackedFunds(t *testing.T) {
	w := groupUnder(7, 1, func(c *charter.Charter) { c.Policy.RetryIfShort = true })
	turnAwayARun(t, w, request.CodeShortOfFunds, w.Step, bitcoin.MaxAmount/2)
	require.Zero(t, must(w.First().TurnedAway(w.Time())))
}

func TestExemptRequestsThatLackOnlyVolumeAreNotCountedAsShortOfFunds(t *testing.T) {
	w := groupUnder(treasury.Version, 1, reviewing(time.Hour), limitTo(1e6, time.Hour))
	depositCoins(w, 0, 11, 1e6)
	sendApproved(w, 0, "first", 900_000)
	for i := range 12 {
		sendApproved(w, 0, fmt.Sprint(i), 900_000)
	}
	setPolicy(w, func(p *charter.Policy) {
		p.VolumeLimit, p.Exempt = 100, []string{bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)}
	})
	w.Settle(100)
	require.EqualValues(t, 12, w.Summary().HeldRequests)
	require.EqualValues(t, 1, w.First().HeldForFunds())
}

func TestHealthLooksOnlyOnceForRequestsThatWereNeverTurnedAway(t *testing.T) {
	disk, reads := memstore.New(), 0
	w := treasurytest.New(disk.State, treasurytest.Coins(1, 400_000), func(c *charter.Charter) { c.Policy.RetryIfShort = true }, latestPlan)
	w.Settle(10)
	hasAny := func() bool { return must(w.First().TurnedAway(w.Time())).Any }
	require.False(t, hasAny())
	disk.Hook = func(string) error { reads++; return nil }
	require.False(t, hasAny())
	require.Zero(t, reads)

	for !hasAny() {
		require.Less(t, w.Epoch, uint64(20))
		w.Withdraw("away", 500_000)
		in := w.Next()
		w.Foresee(w.Epoch, in)
		require.False(t, hasAny(), "a trial leaves no trace")
		answer := w.Run(in).Answers[0][0]
		require.Equal(t, code(answer) == request.CodeShortOfFunds, hasAny())
	}
}
