package rules

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

// Each epoch takes a second, which is more than a slice's width, and is dated two or three epochs later.
func TestAQuotaCountsWhatIsInTheWindowAndNotCancelled(t *testing.T) {
	const limit, window = 1 << 30, 20
	c := &charter.Charter{Members: make([]charter.Member, 7), Threshold: 5}
	c.Policy.VolumeWindow, c.Policy.Requesters = window*time.Second, []charter.Requester{{Name: "shop", Key: make([]byte, 32)}}
	c.Policy.Requesters[0].Limits.VolumeLimit = limit
	b, random, counted := New(nil, 0, c), rand.New(rand.NewPCG(1, 2)), map[uint64]bitcoin.Amount{}
	for epoch := uint64(40); epoch < 3000; epoch++ {
		now := int64(epoch) * 1000
		clocks := slices.Repeat(Clocks{now}, 7)
		b.AdvanceBy(Readings{Committed: epoch&^1 - 2, Start: WallStart(now, clocks), Voters: Now{Clocks: clocks}, All: Now{Clocks: clocks}})
		if epoch%100 < 60 && random.IntN(3) > 0 {
			counted[epoch] = 1 + bitcoin.Amount(random.IntN(1000))
			b.UseQuota(0, counted[epoch], epoch)
		}
		if old := epoch - random.Uint64N(2*window); counted[old] > 0 {
			b.ReturnQuota(0, counted[old], old)
			delete(counted, old)
		}
		want := bitcoin.Amount(limit)
		for admitted, amount := range counted {
			if dated := (admitted+1)&^1 + 2; epoch < dated+window {
				want -= amount
			}
		}
		if b.ExceedsQuota(0, nil, want, Now{}) || !b.ExceedsQuota(0, nil, want+1, Now{}) || b.QuotaFreed(0, Now{Clocks: clocks}) != 0 {
			t.Fatalf("at epoch %d the room is not %d", epoch, want)
		}
	}
}
