package sim

import (
	"testing"

	"quorate/internal/lab/knownbug"
)

// A copy waits for four originals, and an empty disk for four intact peers. Here there are three.
func TestFivePayThoughTwoOfThemRunOnCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid, and a copy says "restored" \(<nil>\)`)
	c := newCalm(t, 1, 100)
	c.expectPayment()
	c.keepDown(0, 1, 5, 6)
	for _, n := range c.nodes[:2] {
		n.disk = n.disk.Copy()
	}
	c.bringUp(0, 1)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid, and a copy says %q (%v)", c.report(0).Phase, c.Err)
	}
}
