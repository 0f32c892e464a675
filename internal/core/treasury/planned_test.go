package treasury_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

// Each link of a chain can reach the ledger only after the one before, so chains must stay short.
func TestABurstAtFewCoinsGetsItsTemplatesAtOnceInShortChains(t *testing.T) {
	for _, burst := range []int{2, 5, 120, 1000} {
		for _, coins := range []int{1, 2, 7} {
			w := treasurytest.New(memstore.New().State, treasurytest.Coins(coins, 5e9), latestPlan)
			w.Settle(10)
			depths, deepest := map[bitcoin.TxID]int{}, 0
			w.Planned = func(_ uint64, tx *bitcoin.Template) {
				require.NotEqual(t, bitcoin.TxID{}, tx.Inputs[0].TxID)
				depths[tx.ID()] = depths[tx.Inputs[0].TxID] + 1
				deepest = max(deepest, depths[tx.ID()])
			}
			for i := range burst {
				w.Withdraw(fmt.Sprint(i), 50_000+bitcoin.Amount(i))
			}
			w.Step()
			require.Zero(t, w.Waiting(), "%d requests at %d coins", burst, coins)
			require.LessOrEqual(t, deepest, 4, "%d requests at %d coins", burst, coins)
			require.True(t, w.Settle(1000))
			wantStatus(t, w, fmt.Sprint(burst-1), request.Confirmed)
		}
	}
}

// burstAt has requests reach a treasury together. It returns how many take several coins, and how many coins are split.
func burstAt(t *testing.T, coins, amounts []bitcoin.Amount) (several, split int) {
	w := treasurytest.New(memstore.New().State, slices.Values(coins), latestPlan)
	w.Settle(10)
	w.Planned = func(_ uint64, tx *bitcoin.Template) {
		if !bytes.Equal(tx.Outputs[0].Script, treasurytest.Payee) {
			split++
		} else if len(tx.Inputs) > 1 {
			several++
		}
	}
	withdrawAll(t, w, amounts...)
	wantAllPaid(t, w)
	return several, split
}

func TestABurstTakesOneUnconfirmedCoinInPlaceOfSeveralConfirmedOnes(t *testing.T) {
	several, _ := burstAt(t, append(slices.Repeat([]bitcoin.Amount{40_000}, 500), 1e9), slices.Repeat([]bitcoin.Amount{500_000}, 20))
	require.Zero(t, several)
}

func TestABurstSplitsNoCoinWhileItHasOneForEachRequest(t *testing.T) {
	var coins, amounts []bitcoin.Amount
	for i := range 16 {
		coins, amounts = append(coins, 1e6<<i), append(amounts, 1e4<<i)
	}
	_, split := burstAt(t, coins, amounts)
	require.Zero(t, split)
}
