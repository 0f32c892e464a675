package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/lab/knownbug"
)

// gatherUntilTheFloorIs admits requests that wait to share a transaction, raises the floor, and lets the wait end.
func gatherUntilTheFloorIs(t *testing.T, w *treasurytest.World, floor bitcoin.Amount, amounts []bitcoin.Amount) {
	for i, amount := range amounts {
		require.Empty(t, code(answer(w, fmt.Sprint(i), amount)))
	}
	require.Zero(t, w.Summary().Totals.Templates)
	w.FeeRate = quote(floor, floor)
	watchFloor(t, w)
	for range 2 * time.Second / (treasurytest.EpochMillis * time.Millisecond) {
		w.Step()
	}
}

func TestSharersPoolTheirBoundsAgainstTheFloor(t *testing.T) {
	knownbug.Expect(t, "0 of 30 are paid: .*bound on fees")
	w := newWorld(latestPlan, sharing(100, time.Second))
	w.FeeRate, w.ConfirmAfter = 1, 10
	w.Step()
	gatherUntilTheFloorIs(t, w, 5, alike(30, 10_000))
	require.EqualValues(t, 30, confirmed(w), "%d of 30 are paid: %s", confirmed(w), w.First().BelowFloor())
}

func TestOneRequestTooManyForTheFloorHoldsUpNoOther(t *testing.T) {
	knownbug.Expect(t, "0 of 20 are paid: .*the funds")
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 20_100_000), latestPlan, sharing(100, time.Second))
	w.ConfirmAfter = 10
	gatherUntilTheFloorIs(t, w, 150, alike(20, 1_000_000))
	require.GreaterOrEqual(t, confirmed(w), uint64(10), "%d of 20 are paid: %s", confirmed(w), w.First().BelowFloor())
}
