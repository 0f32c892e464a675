package replica

import (
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury/treasurytest"
)

// With a signer down, two liars can keep the order going while they attest nothing.
func TestLinksThatNoQuorumAttestsAreNotKeptForEver(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e8))
	c := newConfirmations(new(outbox), w.Group.Committee.NewVerifier(), plantest.Runner(t, w), nil)
	for second := range 1000 {
		w.Deposit(1000)
		in := w.Next()
		in[0].Payload.Reports[0].Facts = receipt.Node(receipt.Hash{}, receipt.Hash{})
		now := start.Add(time.Duration(second) * time.Second)
		c.applied(now, w.Run(in).Entries, true)
		c.trim(now)
	}
	if kept := len(c.chain.Links()); kept < 2 || kept > 100 {
		t.Errorf("%d links are kept, up to position %d", kept, w.Position())
	}
}
