package notary

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

func TestBulkCallsLeaveRoomForAnothersReceipt(t *testing.T) {
	for _, keys := range []uint64{1, 20} {
		run(t, order.Everyone(3), 0, func(g *group) {
			g.readCost = 10 * time.Microsecond
			var bulk sync.WaitGroup
			var proved atomic.Int64
			end := time.Now().Add(3 * timeout)
			for i := range uint64(100) {
				caller, list := replica.Caller{Key: [32]byte{1, byte(i % keys)}}, records(1+i%8*1000, 1000)
				bulk.Go(func() {
					for time.Now().Before(end) {
						if _, err := g.members[0].Prove(g.Context(), caller, list); err == nil {
							proved.Add(1)
						}
					}
				})
			}
			for synctest.Wait(); time.Now().Before(end); {
				if err := g.prove(records(recorded, 1)); err != nil {
					g.Errorf("beside %d keys, the single call got no receipt: %v", keys, err)
				}
			}
			if bulk.Wait(); proved.Load() < 25 { // the peers can sign for 30
				g.Errorf("only %d of the bulk calls got receipts", proved.Load())
			}
		})
	}
}
