package succession

import (
	"strings"
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// The first group never spent, and no handover names it, so nothing but the charter's age can show the danger.
func TestNoSweepGoesToACharterThatMayHaveAnAncestorsAddress(t *testing.T) {
	after := func(old *charter.Charter) func(*charter.Charter) {
		return func(c *charter.Charter) { c.PlanVersion, c.Predecessor.Address = 4, old.Address() }
	}
	first := chartertest.New(5, 7).Charter
	second := chartertest.New(4, 7, after(first)).Charter
	third := chartertest.New(5, 7, after(second)).Charter
	if third.Address() != first.Address() {
		t.Fatal("the third group has not got the first one's address")
	}
	if err := Check(t.Context(), heir{charter: second}, third, nil); err == nil || !strings.Contains(err.Error(), "earlier group") {
		t.Errorf("the sweep got %v", err)
	}
}
