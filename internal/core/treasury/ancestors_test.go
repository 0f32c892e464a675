package treasury_test

import (
	"bytes"
	"errors"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// newKey gives a charter an address that no group with the usual keys has.
func newKey(c *charter.Charter) {
	c.Members[0].Wallet = chartertest.New(8, 8).Charter.Members[7].Wallet
}

// None of these groups ever spends, so the ledger could not show their line.
func TestNoSuccessorHasAnAncestorsAddress(t *testing.T) {
	first := newWorld()
	second := succeed(t, first, 4)
	third := succeed(t, second, 5, newKey)
	check(third.Flush(nil))
	file, predecessor := closeAndExport(t, third)
	salvaged := must(third.Remains().Header(third.Requests()))
	for i, w := range []*treasurytest.World{first, second, nil} {
		c := chartertest.New(7, 7, func(c *charter.Charter) {
			if c.PlanVersion, c.Predecessor = treasury.Version, predecessor; w != nil {
				c.Threshold = w.Group.Charter.Threshold
			}
		}).Charter
		for _, err := range []error{treasury.Found(memstore.New().State, c, nil, bytes.NewReader(file)), treasury.CheckSuccessor(c, salvaged)} {
			if _, refused := errors.AsType[rules.EarlierGroup](err); refused != (w != nil) || w == nil && err != nil {
				t.Errorf("with the keys of group %d: %v", i+1, err)
			}
		}
	}
}
