package catchup

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

// An outline can't be checked before its end, and a liar can claim one of hundreds of chunks for an old state.
func TestALiarThatTricklesALargeManifestIsSoonLeft(t *testing.T) {
	const liar, chunkSize = 3, 2 << 20
	began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	c := newIdleCopier()
	for peer := range 6 {
		c.Offer(peer, 100)
	}
	c.busy, c.chooser, c.source, c.holders = true, liar, liar, order.Set(0).With(liar)
	c.proof, c.tookAt, c.chunkAt = &StateProof{Epoch: 50, Step: Step{State: checkpoint.Summary{ManifestSize: 280 << 20}}}, began, began
	c.listing.summary = c.proof.State

	junk := bytes.Repeat([]byte{1}, chunkSize)
	binary.PutUvarint(junk, c.proof.State.ManifestSize)
	var open Reply
	var due time.Time
	for now := began; c.chooser == liar; now = now.Add(50 * time.Millisecond) {
		if now.Sub(began) > 20*time.Second {
			t.Fatal("the liar is still the source")
		}
		if open.ID != 0 && !now.Before(due) {
			c.Receive(now, liar, open)
		}
		_, asks, err := c.Advance(now, 1, true)
		check(err)
		for _, ask := range asks {
			if ask.Peer == liar {
				open, due = Reply{ask.Query.ID, junk}, now.Add(c.peers[liar].wait()*9/10)
			} else if ask.Query.Epoch != 0 { // the honest ones have a later state by now
				c.Receive(now, ask.Peer, Reply{ask.Query.ID, (&StateProof{Epoch: 99}).Append(nil)})
			}
		}
	}
}
