package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/lab/knownbug"
)

// A later request takes the one large coin. The small ones would cost the held request more than its bound.
func TestARequestThatTheFloorHeldKeepsItsFundsWhateverHoldsItNext(t *testing.T) {
	knownbug.Expect(t, "new requests may take its funds")
	w := gatheringUnder(8, 1e8)
	depositCoins(w, 0, 100, 1500)
	gatherUntilTheFloorIs(t, w, 5, alike(1, 10_000))
	require.Empty(t, code(answer(w, "large", w.Summary().Spendable)))
	w.Settle(10_000)
	w.FeeRate = 1
	w.Settle(10_000)
	s := w.Summary()
	require.LessOrEqual(t, s.Spendable, s.Balance-s.Held, "new requests may take its funds")
}

func TestHeldSharersPoolTheirBoundsOnceTheFloorFalls(t *testing.T) {
	knownbug.Expect(t, "0 of 30 are paid")
	w := heldSharers(t)
	w.FeeRate = quote(5, 5)
	w.Settle(10_000)
	require.EqualValues(t, 30, confirmed(w), "%d of 30 are paid", confirmed(w))
}
