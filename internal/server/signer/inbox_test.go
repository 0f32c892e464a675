package signer

import (
	"testing"
	"testing/synctest"

	"quorate/internal/core/replica"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/peer"
)

// The link's goroutine serves other groups too. No loop takes anything here, so a wait would be a deadlock.
func TestAStuckSignerHoldsUpNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chartertest.New(5, 7).Charter
		h := handler{new(Signer), new(tenure)}
		h.parser.Store(replica.NewParser(c.Founding()))
		h.inbox.init(c.Size())
		const kept = peerBudget/minCost + 1
		for range 2 * kept {
			h.Receive(1, peer.Live, replica.Encode(replica.Poll(1)))
		}
		h.Connected(1)
		if events := len(h.inbox.take(nil)); events != kept+1 {
			t.Errorf("%d events wait, not %d", events, kept+1)
		}
	})
}
