package catchup

import (
	"crypto/ed25519"
	"testing"
	"time"

	"quorate/internal/core/order"
)

// A long wait would outlast the fault, if the next query is lost too.
func TestOnlyLateRepliesAddToPatience(t *testing.T) {
	s, now := newSources(Config{Group: &order.Group{Keys: make([]ed25519.PublicKey, 1)}}, 1), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	p := &s.peers[0]
	for range 8 {
		s.ask(now, 0, Query{Subject: Outline}, 0)
		now = now.Add(p.wait())
		p.collect(now)
	}
	for i, want := range []time.Duration{2 * blindPatience, 4 * blindPatience, maxPatience, maxPatience} {
		s.Receive(now, 0, Reply{ID: s.asks[i].Query.ID})
		if p.patience != want {
			t.Errorf("after %d late replies to 8 queries, patience is %v", i+1, p.patience)
		}
	}
}
