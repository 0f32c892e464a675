package catchup

import (
	"crypto/ed25519"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

func newIdleCopier() *Copier {
	group := &order.Group{Keys: make([]ed25519.PublicKey, 7)}
	return NewCopier(Config{Group: group, Verifier: &receipt.Verifier{WeakQuorum: 3}, ChunkSize: 2 << 20}, nil, 0)
}

func TestACopyComesFromAPeerThatIsAtLeastHalfWayToAnHonestOne(t *testing.T) {
	for name, c := range map[string]struct {
		offers []uint64
		source int
	}{
		"another that has just returned": {[]uint64{103, 2000, 2000, 2000}, 1},
		"one a little behind":            {[]uint64{1990, 2000, 2000, 2000}, 0},
		"only liars may be further":      {[]uint64{103, 1 << 50, 1 << 50}, 0},
	} {
		copier := newIdleCopier()
		for peer, offer := range c.offers {
			copier.Offer(peer, offer)
		}
		if _, asks, _ := copier.Advance(time.Unix(1e9, 0), 100, true); len(asks) != 1 || asks[0].Peer != c.source {
			t.Errorf("%s: it asks %+v", name, asks)
		}
	}
}

// Otherwise peers that have no state to give, or that stall, could keep a signer from replaying.
func TestACopyIsBriskOnlyWhileCertifiedChunksComeFast(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	c := newIdleCopier()
	c.Offer(3, 100)
	_, asks, _ := c.Advance(now, 1, true)
	if len(asks) != 1 || c.Brisk(now) {
		t.Errorf("with %d offers asked for, brisk is %v", len(asks), c.Brisk(now))
	}
	c.proof, c.chunkAt = new(StateProof), now
	if !c.Brisk(now.Add(50*time.Millisecond)) || c.Brisk(now.Add(200*time.Millisecond)) {
		t.Error("a chunk of 2 MiB has about 100 ms")
	}
}
