package catchup

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/checkpoint"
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

// To begin again, the signer would have to fetch all that a busy group has changed meanwhile.
func TestOtherHoldersGiveTheManifestInPlaceOfASourceThatFails(t *testing.T) {
	for name, c := range map[string]struct {
		holders int
		asked   []int
	}{
		"the others may be liars":     {2, []int{0}},
		"all fail, and offer it anew": {7, []int{0, 1, 2, 3, 4, 5, 6, 0}},
	} {
		now, copier := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), newIdleCopier()
		proof := &StateProof{Epoch: 50, Step: Step{State: checkpoint.Summary{ManifestSize: 1 << 20}}}
		copier.busy, copier.holders, copier.proof, copier.listing.summary = true, order.Everyone(c.holders), proof, proof.State
		copier.tookAt, copier.chunkAt, copier.vouched = now, now, copier.honestlyHeld()
		var asked []int
		for ; copier.proof != nil && len(asked) < 100; now = now.Add(failureRest) {
			_, asks, err := copier.Advance(now, 1, false)
			check(err)
			for _, ask := range asks {
				reply := Reply{ask.Query.ID, proof.Append(nil)}
				if ask.Query.Subject == Outline {
					asked, reply.Body = append(asked, ask.Peer), nil
				}
				copier.Offer(ask.Peer, 100)
				copier.Receive(now, ask.Peer, reply)
			}
		}
		if !slices.Equal(asked, c.asked) {
			t.Errorf("%s: it gave the state up after asking %v", name, asked)
		}
	}
}

func TestAStateThatHonestPeersHeldOutlastsTheirLateness(t *testing.T) {
	const peers, manifest = 5, 1 << 20
	began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	patience := slowChunk + firstSpeed.timeFor(manifest)
	for name, c := range map[string]struct {
		silence time.Duration
		kept    bool
	}{"they are late": {patience / 2, true}, "they are gone": {2 * patience, false}} {
		copier := newIdleCopier()
		proof := &StateProof{Epoch: 50, Step: Step{State: checkpoint.Summary{ManifestSize: manifest}}}
		copier.busy, copier.holders, copier.proof, copier.tookAt, copier.chunkAt = true, order.Everyone(1), proof, began, began
		copier.copy, copier.needed = new(checkpoint.Copy), map[string]checkpoint.Segment{}
		for n := range 100 {
			s := checkpoint.Segment{ID: string(rune(n)), Size: minAsk}
			copier.needed[s.ID], copier.queue = s, append(copier.queue, s)
		}
		least := peers
		for now := began; now.Sub(began) < c.silence+2*blindPatience && copier.proof != nil; now = now.Add(50 * time.Millisecond) {
			for peer := 0; peer < peers && (c.kept || now.Equal(began)); peer++ {
				copier.Offer(peer, 100)
			}
			_, asks, err := copier.Advance(now, 1, false)
			check(err)
			for _, ask := range asks { // no segment ever comes
				if ask.Query.Subject == Offer && (now.Equal(began) || now.Sub(began) >= c.silence) {
					copier.Receive(now, ask.Peer, Reply{ask.Query.ID, proof.Append(nil)})
				}
			}
			least = min(least, copier.holders.Len())
		}
		if kept := copier.proof != nil; kept != c.kept || least > 0 {
			t.Errorf("%s: kept is %v, and there were never under %d holders", name, kept, least)
		}
	}
}

// After a crash of the others, the state that they were serving is gone.
func TestAStateThatHonestPeersHaveDroppedIsGivenUpAtOnce(t *testing.T) {
	for dropped, kept := range map[int]bool{2: true, 3: false} {
		now, copier := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), newIdleCopier()
		proof := &StateProof{Epoch: 50, Step: Step{State: checkpoint.Summary{ManifestSize: 1 << 20}}}
		copier.busy, copier.proof, copier.tookAt, copier.chunkAt, copier.vouched = true, proof, now, now, true
		for peer := range dropped {
			copier.Offer(peer, 100)
		}
		for range 2 {
			_, asks, err := copier.Advance(now, 1, false)
			check(err)
			for _, ask := range asks {
				copier.Receive(now, ask.Peer, Reply{ask.Query.ID, (&StateProof{Epoch: 99}).Append(nil)})
			}
		}
		if (copier.proof != nil) != kept {
			t.Errorf("%d peers have dropped it, and kept is %v", dropped, !kept)
		}
	}
}
