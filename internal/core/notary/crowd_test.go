package notary

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/lab/knownbug"
)

func TestBulkCallsLeaveRoomForAnothersReceipt(t *testing.T) {
	knownbug.Expect(t, "got no receipt")
	run(t, order.Everyone(3), 0, func(g *group) {
		g.readCost = 10 * time.Microsecond
		var bulk sync.WaitGroup
		defer bulk.Wait()
		for i := range uint64(100) {
			bulk.Go(func() { _, _ = g.members[0].Prove(g.Context(), records(1+i%8*1000, 1000)) })
		}
		synctest.Wait()
		if err := g.prove(records(recorded, 1)); err != nil {
			g.Errorf("the single call got no receipt: %v", err)
		}
	})
}
