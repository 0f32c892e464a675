package index

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/core/ledger"
	"quorate/internal/lab/knownbug"
)

// The block pays an address that was watched all along.
func TestABlockIsScannedWhileManyNewAddressesAreDerived(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "behind 10000000 addresses, the block still waits")
	for _, added := range []uint32{10, 10_000_000} {
		c := new(chain)
		s := newSigner(t, c)
		c.mine(new(wire.TxOut))
		s.finish()
		s.order.Add(ledger.Range{Addresses: added, From: s.order.Horizon})
		c.mine(new(wire.TxOut), c.tx(nil, pay(Owner{}, 600)))
		s.buried, s.order.Horizon = s.buried+1, s.order.Horizon+1
		for range 3 {
			s.step()
		}
		if len(s.deposits()) == 0 {
			t.Fatalf("behind %d addresses, the block still waits", added)
		}
	}
}
