package client

import (
	"testing"
	"time"

	"quorate/internal/identity/charter/chartertest"
)

// No answer has come yet, so only the count of withdrawals can show the queue.
func TestBatchesSpillOverOnceANearSignersBlocksAreFull(t *testing.T) {
	const ms = time.Millisecond
	r := newRouter(chartertest.New(5, 7).Committee, func(int) error { return nil })
	for i, way := range []int{160, 160, 200, 200, 300, 300, 400} {
		r.dialled(i, time.Duration(way)*ms)
		r.signers[i].latency, r.signers[i].nextProbe, r.signers[i].down = time.Hour, time.Now().Add(time.Hour), i == 1
	}
	batches := new(kind)
	var ends []func(error)
	for range 80 {
		signer, _ := r.pick(batches, 0, leastBusy)
		if held := batches.rooms[0].weight; held <= inTransit && signer != 0 {
			t.Fatalf("it asks signer %d while the near one holds %d", signer, held)
		}
		ends = append(ends, r.begin(signer, batches, 100))
	}
	if held := batches.rooms[0].weight; held > inTransit+100 {
		t.Errorf("the near signer holds %d of 8,000", held)
	}
	for _, end := range ends {
		end(errWithdrawn)
	}
	if signer, _ := r.pick(batches, 0, leastBusy); signer != 0 || batches.rooms[0].weight != 0 {
		t.Errorf("afterwards it asks signer %d", signer)
	}
}
