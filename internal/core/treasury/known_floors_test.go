package treasury_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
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

// Its fee at the floor takes it past the whole limit. Beside a second request it is held, and new ones go on.
func TestALoneRequestPastTheLimitAtTheFloorHoldsUpNoOther(t *testing.T) {
	knownbug.Expect(t, "after 1 waiting, a new request gets short_of_volume")
	for _, amounts := range [][]bitcoin.Amount{{985_000, 6000}, {985_000}} {
		w := gatheringUnder(8, 1e8, limitTo(1_000_000, time.Second))
		gatherUntilTheFloorIs(t, w, 60, amounts)
		got := code(answer(w, "later", 400_000))
		require.Empty(t, got, "after %d waiting, a new request gets %s", len(amounts), got)
	}
}

// The funds cover both only at the old rate. Once the floor has held the large one, it is judged like a new request.
func TestARequestFromBeforeItsRequestersLimitWasLoweredIsPaidOnceTheFloorHasFallen(t *testing.T) {
	knownbug.Expect(t, "under a limit of 1000000, it is held: it is larger than a whole volume limit")
	for _, limit := range []bitcoin.Amount{10e6, 1e6} {
		w := gatheringUnder(8, 5_106_000, limitTo(50e6, time.Second))
		require.Empty(t, code(answer(w, "small", 100_000)))
		require.Empty(t, code(answer(w, "large", 5e6)))
		setPolicy(w, func(p *charter.Policy) {
			p.Requesters = slices.Clone(p.Requesters)
			p.Requesters[0].Limits.VolumeLimit = limit
		})
		gatherUntilTheFloorIs(t, w, 20, nil)
		w.FeeRate = 1
		w.Deposit(1e6)
		runFor(w, 4*windowEpochs)
		require.EqualValues(t, 2, confirmed(w), "under a limit of %d, %s", limit, must(w.Lookup(requester, "large")).Waiting)
	}
}

// The treasury's own limit does the same, if it is lowered once the floor has held the request.
func TestARequestThatTheFloorHeldIsPaidThoughTheLimitIsLoweredNext(t *testing.T) {
	knownbug.Expect(t, "under a limit of 1000000, it is held: .*larger than")
	for _, limit := range []bitcoin.Amount{5_105_000, 1e6} {
		w := gatheringUnder(8, 1e8, limitTo(5_106_000, time.Second))
		gatherUntilTheFloorIs(t, w, 20, []bitcoin.Amount{100_000, 5e6})
		require.EqualValues(t, 1, w.Summary().HeldRequests)
		setPolicy(w, func(p *charter.Policy) { p.VolumeLimit = limit })
		w.FeeRate = 1
		runFor(w, 4*windowEpochs)
		require.EqualValues(t, 2, confirmed(w), "under a limit of %d, %s", limit, must(w.Lookup(requester, "1")).Waiting)
	}
}
