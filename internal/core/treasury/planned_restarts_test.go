package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
)

func TestPlannedSpendsAreAlikeAcrossRestartsAndTrials(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 1))
		coins := 1 + rng.IntN(3)
		var ws [2]*treasurytest.World
		submit := uint64(1 + rng.IntN(12))
		for i := range ws {
			ws[i] = treasurytest.New(memstore.New().State, treasurytest.Coins(coins, 2e7), latestPlan)
			ws[i].Settle(10)
			ws[i].SubmitAfter, ws[i].ConfirmAfter = submit, submit+5
		}
		for epoch := range 80 {
			for k := range rng.IntN(4) * rng.IntN(4) {
				amount := bitcoin.Amount(1000 + rng.IntN(1<<(10+rng.IntN(11))))
				for _, w := range ws {
					w.Withdraw(fmt.Sprint(epoch, "-", k), amount)
				}
			}
			ws[0].Step()
			in := ws[1].Next()
			switch rng.IntN(4) {
			case 0:
				ws[1].Foresee(ws[1].Epoch, in)
			case 1:
				ws[1].Foresee(ws[1].Epoch, in[:1+rng.IntN(len(in))])
			case 2:
				ws[1].Foresee(ws[1].Epoch, in[rng.IntN(len(in)):])
			}
			ws[1].Run(in)
			if rng.IntN(6) == 0 {
				restart(ws[1])
			}
			require.Equal(t, ws[0].Vote(), ws[1].Vote(), "seed %d epoch %d", seed, epoch)
		}
		require.True(t, ws[1].Settle(2000))
	}
}
