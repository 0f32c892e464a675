package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func TestATreasurysFirstPolicyIsKnownAfterItsChanges(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1)
		capped := func(most uint32) *charter.Policy {
			p := *w.Policy()
			p.MaxAmount = 1e6 + bitcoin.Amount(most)
			return &p
		}
		change := func(w *treasurytest.World, n, most uint32) {
			carryOut(w, charter.Change{Action: charter.SetPolicy, Treasury: n, Policy: capped(most)})
		}
		for vote := range uint32(5) {
			w.Create(2, capped(vote))
			carryOut(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
			carryOut(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
		}
		for n := uint32(1); n <= 10; n++ {
			change(w, n, 100)
			require.Equal(t, capped((n-1)/2).MaxAmount, must(w.FirstPolicy(n)).MaxAmount)
		}
		next := succeedGroup(t, w, 4)
		change(next, 3, 200)
		change(next, 3, 300)
		require.Equal(t, capped(100).MaxAmount, must(next.FirstPolicy(3)).MaxAmount)
	})
}
