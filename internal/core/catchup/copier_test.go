package catchup

import (
	"crypto/ed25519"
	"testing"
	"time"

	"quorate/internal/core/order"
)

// Otherwise peers that have no state to give, or that stall, could keep a signer from replaying.
func TestACopyIsBriskOnlyWhileCertifiedChunksComeFast(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	c := NewCopier(Config{Group: &order.Group{Keys: make([]ed25519.PublicKey, 7)}, ChunkSize: 2 << 20}, nil, 0)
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
