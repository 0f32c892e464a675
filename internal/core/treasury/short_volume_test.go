package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// ask sends a request until it is decided.
func (c *clockwork) ask(id string, amount bitcoin.Amount) (a request.Answer) {
	for turn := 0; turn == 0 || undecided(a) && turn < 10; turn++ {
		c.Withdraw(id, amount)
		a = c.run(1).Answers[0][0]
	}
	return a
}

func TestAnIDThatWasShortOfVolumeIsPaidAfterTheWindowUnlessItIsCancelled(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		for _, id := range []string{"kept", "refunded"} {
			a := c.ask(id, 200_000)
			require.Equal(t, request.CodeShortOfVolume, code(a))
			require.False(t, a.Err.Final())
			wantStatus(t, c.World, id, request.Unknown)
		}
		c.Send(request.Withdrawal{ID: "refunded", Cancel: true})
		c.run(1)
		c.rest(61 * time.Minute)
		require.Equal(t, request.CodeCancelled, code(c.ask("refunded", 200_000)))
		require.Empty(t, code(c.ask("kept", 200_000)))
	})
}

func TestOnlyWhatNoWindowHasRoomForIsRefused(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		require.Equal(t, request.CodeVolumeLimit, code(c.ask("above", 550_001)))
		wantStatus(t, c.World, "above", request.Refused)
	})
	require.Equal(t, request.CodeVolumeLimit, code(limitedForAnHour(treasury.Version).ask("a", 550_000)), "the fees count too")
	for amount := bitcoin.Amount(548_000); amount < 550_000; amount += 50 {
		a := limitedForAnHour(treasury.Version).ask("a", amount)
		require.Equal(t, code(limitedForAnHour(6).ask("a", amount)) == "", code(a) == "", amount)
		if a.Err != nil {
			require.Contains(t, a.Err.Message, "once fees fall", "the window is empty")
		}
	}
}

func TestASpellOfHighFeesUsesUpNoIDThatFitsTheLimitWithoutIt(t *testing.T) {
	c := limitedForAnHour(treasury.Version)
	c.lie = func(_ int, p *treasury.Payload) { p.FeeRate = 100 }
	c.run(5)
	a := c.ask("a", 545_000)
	require.Equal(t, request.CodeShortOfVolume, code(a))
	require.Contains(t, a.Err.Message, "once fees fall")
	c.lie = func(_ int, p *treasury.Payload) { p.FeeRate = 1 }
	c.run(5)
	require.Empty(t, code(c.ask("a", 545_000)))
}

func TestOnlyARunOfShortRequestsShowsThatTheVolumeIsTooSmallUnderPlan7(t *testing.T) {
	c := limitedForAnHour(7)
	c.pay()
	for range 2 * treasury.ShortRun {
		c.ask("retried", 90_000)
	}
	for i := 1; i < treasury.ShortRun; i++ {
		require.Zero(t, must(c.First().LeastShort()))
		c.ask(fmt.Sprint("short", i), 100_000)
	}
	require.EqualValues(t, 90_000, must(c.First().LeastShort()))
	c.ask("one more", 200_000)
	require.EqualValues(t, 100_000, must(c.First().LeastShort()))
	require.Empty(t, code(c.ask("small", 10_000)))
	require.Zero(t, must(c.First().LeastShort()))
}

func TestPlan6StillRefusesWithinAWindow(t *testing.T) {
	underEitherLimit(t, 6, func(t *testing.T, c *clockwork) {
		c.pay()
		c.want(t, "within the window", request.CodeVolumeLimit)
	})
}
