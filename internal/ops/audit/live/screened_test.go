package live

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"quorate/client"
	"quorate/internal/base/bitcoin"
)

func TestTreasuriesFrozenDepositsAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked sync.WaitGroup
		asked.Add(3)
		r := run{successors: map[uint32][][]byte{0: nil, 1: nil, 2: nil}}
		r.Charter = group
		r.Screened = func(_ context.Context, treasury uint32, _ uint64) (client.Screened, error) {
			asked.Done()
			asked.Wait()
			coin := bitcoin.Outpoint{Index: treasury}
			return client.Screened{Screened: []client.ScreenedDeposit{{Coin: coin.Text(), Status: "frozen", ScreenedAmount: 10 << treasury}}}, nil
		}
		frozen, err := r.readAllFrozen(t.Context(), func() {})
		if _, found := frozen[2][bitcoin.Outpoint{Index: 2}]; err != nil || !found || r.report.Frozen != 70 {
			t.Errorf("%v, %d satoshis: %v", frozen, r.report.Frozen, err)
		}
	})
}
